"""Tests the installed package against the three-site cluster that PythonPackageTest.java starts and describes."""

import concurrent.futures
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from contextlib import suppress
from decimal import Decimal
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from types import FrameType
from typing import TypeVar, cast
from unittest.mock import patch

import mulberry
from mulberry import Fill, FillBatch, Order, Side, Stage, Stream, TimeInForce

EXAMPLE_PATH = Path(__file__).resolve().parents[2] / "examples" / "buy_bond.py"

FORKING_DEALER_SOURCE = """
import os, sys, warnings, mulberry
warnings.simplefilter("ignore", DeprecationWarning)
session = mulberry.connect("cautious", cancel_on_disconnect=0.1)
session.post(sys.argv[1], mulberry.Side.SELL, 101, 10)
if os.fork() == 0:
    try:
        session.submit(mulberry.MassCancel())
        print("sent", flush=True)
    except mulberry.MulberryError as error:
        session.close()
        print(error.reason, flush=True)
sys.stdin.read()
os._exit(0)
"""

T = TypeVar("T")


def run_with_handler(function: Callable[[], T], point_index: int, handler: Callable[[], None]) -> T:
    """Runs handler at one of the points of function at which the interpreter can run a signal handler."""
    point_indexes = itertools.count()

    def count_point(frame: FrameType, event: str, argument: object) -> None:
        if event in ("call", "c_return") and next(point_indexes) == point_index:
            handler()

    sys.setprofile(count_point)
    try:
        return function()
    finally:
        sys.setprofile(None)


def read_fills(stream: Stream[FillBatch], instrument: str, fill_count: int) -> tuple[list[Fill], str]:
    """Returns at least fill_count fills of instrument, and the token that covers them."""
    fills: list[Fill] = []
    for batch in stream:
        fills += [fill for fill in batch.fills if fill.instrument == instrument]
        if len(fills) >= fill_count:
            return fills, batch.token
    raise AssertionError("the stream has ended")


def run_command(*arguments: str) -> str:
    """Runs a `mulberry` command as the operator, and returns its JSON lines."""
    environment = {name: value for name, value in os.environ.items() if name != "MULBERRY_SECRET"}
    command = [os.environ["MULBERRY_LAUNCHER"], *arguments, "--json"]
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout


def wait_for_offers(session: mulberry.Session, instrument: str, expected_quantity: int) -> None:
    with session.watch_book(instrument, interval=0.001) as books:
        next(book for book in books if sum(level.venue_quantity for level in book.offers) == expected_quantity)


class SessionTest(unittest.TestCase):
    dealer: mulberry.Session
    trader: mulberry.Session
    symbols: Iterator[str]

    @classmethod
    def setUpClass(cls) -> None:
        cls.dealer = cls.enterClassContext(mulberry.connect("bank"))
        cls.trader = cls.enterClassContext(mulberry.connect("fund", site="b"))
        cls.symbols = (instrument.symbol for instrument in cls.trader.list_instruments())

    def setUp(self) -> None:
        self.bond = next(self.symbols)
        self.offer_id = self.dealer.post(self.bond, Side.SELL, "99.5", 90_000).request_id
        wait_for_offers(self.trader, self.bond, 90_000)

    def test_a_posting_is_traded_amended_listed_and_cancelled(self) -> None:
        bought = self.trader.submit(Order(self.bond, Side.BUY, 100, 30), wait=Stage.CONFIRMATION).result()
        self.assertEqual(bought.stage, Stage.CONFIRMATION)
        self.assertEqual([(fill.price, fill.quantity, fill.side) for fill in bought.fills], [(99.5, 30, Side.BUY)])

        self.assertEqual(self.dealer.amend(self.bond, self.offer_id, price=Decimal("99.00000001")).type, "AMENDED")
        self.assertEqual(self.dealer.get_book(self.bond).offers[0].price, Decimal("99.00000001"))
        self.assertEqual([request.request_id for request in self.dealer.list_open_requests(self.bond)], [self.offer_id])
        self.assertEqual(self.trader.list_open_requests(self.bond), [])

        cancelled = self.dealer.cancel(self.bond, self.offer_id)
        self.assertEqual((cancelled.type, cancelled.other_reports[-1].filled_quantity), ("CANCELLED", 30))
        wait_for_offers(self.trader, self.bond, 0)

    def test_a_dealer_blocks_and_unblocks_a_firm(self) -> None:
        self.assertEqual(self.dealer.block_counterparty("Fund"), mulberry.ControlChange("Bank has blocked Fund", ()))
        try:
            self.assertEqual(self.trader.get_book(self.bond).offers, ())
            self.assertEqual(self.trader.buy(self.bond, 100, 5).reason, "SOLD_OUT")
            self.assertEqual(
                self.dealer.list_counterparties(), [mulberry.CounterpartyPermission("Bank", "Fund", False, False, True)]
            )
        finally:
            self.dealer.unblock_counterparty("Fund")
        self.assertEqual([fill.counterparty_firm for fill in self.trader.buy(self.bond, 100, 5).fills], ["Bank"])

    def test_quote_protection_is_reported_in_the_stream_of_fills(self) -> None:
        with mulberry.connect("protected", site="b") as dealer, dealer.stream_fills() as stream:
            dealer.set_quote_protection(990, 60)
            self.assertEqual(dealer.list_quote_protections(), [mulberry.QuoteProtection("protected", 990, 60_000)])
            dealer.post(self.bond, Side.SELL, 99, 900)
            self.trader.buy(self.bond, 99, 10)

            report = next(report for batch in stream for report in batch.other_reports)
        self.assertEqual((report.type, report.instrument), ("QUOTE_PROTECTION_TRIGGERED", ""))
        self.assertEqual(self.trader.buy(self.bond, 99, 10).reason, "SOLD_OUT")

    def test_a_mass_cancel_ends_a_resting_order(self) -> None:
        with self.trader.stream_fills(all_reports=True) as stream:
            resting = self.trader.sell(self.bond, 101, 5, TimeInForce.DAY)
            self.assertEqual(resting.type, "RESTING")
            self.trader.cancel_all(self.bond)

            cancelled = next(report for batch in stream for report in batch.other_reports if report.type == "CANCELLED")
        self.assertEqual(cancelled.target_request_id, resting.request_id)

    def test_a_resent_request_repeats_its_outcome_and_can_be_resolved(self) -> None:
        request_id = self.trader.generate_request_id()
        order = Order(self.bond, Side.BUY, 100, 7, request_id=request_id)
        first = self.trader.submit(order).result()

        self.assertEqual(self.trader.submit(order, resend=True).result().fills, first.fills)
        self.assertEqual(self.trader.resolve_request(self.bond, request_id), mulberry.Resolution(True, first.fills))
        self.assertFalse(self.trader.resolve_request(self.bond, self.trader.generate_request_id()).has_run)

    def test_a_resend_at_another_site_returns_the_first_outcome(self) -> None:
        order = Order(self.bond, Side.BUY, 100, 7, request_id=self.trader.generate_request_id())
        posting = mulberry.Post(self.bond, Side.SELL, "99.5", 90_000, request_id=self.offer_id)
        first = self.trader.submit(order).result()

        with mulberry.connect("fund", site="c") as trader, mulberry.connect("bank", site="c") as dealer:
            self.assertEqual(trader.submit(order, resend=True).result().fills, first.fills)
            repeated = trader.submit(order, resend=True, first_site="b").result()
            resolved = dealer.submit(posting, resend=True).result()
        self.assertEqual((repeated.type, repeated.fills), ("FILL", first.fills))
        self.assertEqual((resolved.type, resolved.filled_quantity), ("CANCELLED", 7))

    def test_a_resent_mass_cancel_spares_what_follows_a_later_one_of_its_sender(self) -> None:
        earlier = mulberry.MassCancel(self.bond, self.trader.generate_request_id(), self.trader.logon.sender_id)
        self.trader.cancel_all(self.bond)
        resting = self.trader.submit(Order(self.bond, Side.BUY, 1, 7, TimeInForce.DAY)).result()

        with mulberry.connect("fund", site="b") as successor:
            successor.submit(earlier, resend=True).result()
            cancel = successor.submit(mulberry.Cancel(self.bond, resting.request_id)).result()
        self.assertEqual((cancel.type, cancel.reason), ("CANCELLED", "NONE"))

    def test_a_resend_starts_only_at_the_site_of_its_first_copy(self) -> None:
        sent, unsent, delayed = (
            Order(self.bond, Side.BUY, 100, 7, request_id=self.trader.generate_request_id()) for _ in range(3)
        )
        first = self.trader.submit(sent).result()
        with mulberry.connect("fund", site="b") as trader:
            self.assertEqual(trader.submit(sent, resend=True).result().fills, first.fills)
            self.assertEqual(trader.submit(unsent, resend=True, first_site="b").result().filled_quantity, 7)
            with self.assertRaisesRegex(mulberry.RequestRejectedError, "new id"):
                trader.submit(delayed, resend=True).result()
        with mulberry.connect("fund", site="c") as trader:
            with self.assertRaisesRegex(mulberry.RequestRejectedError, "TARGET_CLOSED"):
                trader.submit(delayed).result()

    def test_an_interrupt_at_any_point_of_a_read_skips_no_fill(self) -> None:
        def raise_interrupt() -> None:
            raise KeyboardInterrupt

        with self.dealer.stream_fills() as stream:
            next(stream)
            for point_index in itertools.count():
                expected_id = self.trader.buy(self.bond, 100, 1).fills[0].fill_id
                with suppress(KeyboardInterrupt):
                    run_with_handler(partial(stream.read_next, 60), point_index, raise_interrupt)
                    break
                while (batch := stream.read_next(20)) is not None and not batch.fills:
                    pass
                self.assertEqual(batch and [fill.fill_id for fill in batch.fills], [expected_id], point_index)
        self.assertGreater(point_index, 20)

    def test_a_signal_handler_can_cancel_at_any_point_of_a_call(self) -> None:
        outcomes: list[mulberry.Outcome] = []
        for point_index in itertools.count():
            run_with_handler(
                partial(self.trader.buy, self.bond, 1, 1),
                point_index,
                lambda: outcomes.append(self.trader.cancel_all(self.bond)),
            )
            if len(outcomes) <= point_index:
                break
        self.assertGreater(len(outcomes), 20)

    def test_a_callback_can_call_the_session(self) -> None:
        books: SimpleQueue[mulberry.Book] = SimpleQueue()
        order = self.trader.submit(Order(self.bond, Side.BUY, 100, 1), wait=Stage.CONFIRMATION)
        order.add_done_callback(lambda _: books.put(self.trader.get_book(self.bond)))

        self.assertEqual(books.get(timeout=60).instrument, self.bond)
        self.assertEqual(concurrent.futures.wait([order], 60).done, {order})

    def test_a_forked_process_neither_uses_the_session_nor_keeps_it_open(self) -> None:
        command = [sys.executable, "-c", FORKING_DEALER_SOURCE, self.bond]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as dealer:
            self.assertEqual(dealer.stdout and dealer.stdout.readline(), "UNAVAILABLE\n")
            wait_for_offers(self.trader, self.bond, 90_010)
            dealer.kill()
            wait_for_offers(self.trader, self.bond, 90_000)

    def test_the_child_ignores_sigterm_and_keeps_jvm_output_out_of_its_answers(self) -> None:
        with mulberry.connect("cautious") as session:
            session._process._process.terminate()
            session._process._process.send_signal(signal.SIGQUIT)
            deadline = time.monotonic() + 60
            while b"thread dump" not in os.pread(session._process._error_file.fileno(), 4096, 0):
                self.assertLess(time.monotonic(), deadline)
                session.generate_request_id()

            self.assertEqual(session.cancel_all().type, "CANCEL_PENDING")

    def test_a_jvm_notice_does_not_hide_the_reason_of_a_failed_logon(self) -> None:
        with patch.dict(os.environ, JAVA_TOOL_OPTIONS="-Xss1m"), self.assertRaises(mulberry.MulberryError) as failure:
            mulberry.connect("fund", secret="another-secret-of-enough-length")
        self.assertEqual(failure.exception.reason, "AUTHENTICATION_FAILED")

    def test_a_resend_that_cannot_be_sent_leaves_the_outcome_unknown(self) -> None:
        request_id = self.trader.generate_request_id()
        # The lookup of the symbol fails, as it does while the site is unavailable.
        with self.assertRaises(mulberry.OutcomeUnknownError) as failure:
            self.trader.submit(Order("MISSING", Side.BUY, 100, 7, request_id=request_id), resend=True).result()
        self.assertEqual(failure.exception.request_id, request_id)

    def test_an_unread_stream_delays_no_request_and_resumes_at_another_site(self) -> None:
        order_count = 15_000
        with self.dealer.stream_fills() as stream:
            start_token = next(stream).token
            outcomes = []
            for _ in range(order_count // 100):
                futures = [self.trader.submit(Order(self.bond, Side.BUY, 100, 1)) for _ in range(100)]
                outcomes += [future.result() for future in futures]
            self.dealer.cancel(self.bond, self.offer_id)
            first_fills, token = read_fills(stream, self.bond, 1)
        expected_ids = [fill.fill_id for outcome in outcomes for fill in outcome.fills]
        self.assertEqual(len(expected_ids), order_count)
        self.assertNotEqual(token, start_token)

        with mulberry.connect("bank", site="c") as session, session.stream_fills(token) as stream:
            later_fills, _ = read_fills(stream, self.bond, order_count - len(first_fills))
        self.assertLess(len(first_fills), order_count)
        self.assertEqual([fill.fill_id for fill in first_fills + later_fills], expected_ids)

    def test_the_history_records_the_client_order_id(self) -> None:
        order = Order(self.bond, Side.BUY, 100, 1, client_order_id="Aé-17", client_account="book")
        outcome = self.trader.submit(order).result()

        step = json.loads(run_command("explain", self.bond, str(outcome.request_id), "--site=b").splitlines()[0])
        self.assertEqual((step["fields"]["client_order_id"], step["fields"]["client_account"]), ("Aé-17", "book"))
        with self.assertRaisesRegex(mulberry.RequestRejectedError, "at most 254 bytes"):
            self.trader.submit(Order(self.bond, Side.BUY, 100, 1, parties="x" * 255)).result()

    def test_a_stream_has_the_bust_of_a_fill(self) -> None:
        with self.dealer.stream_fills() as stream:
            next(stream)
            fill = self.trader.submit(Order(self.bond, Side.BUY, 100, 2), wait=Stage.CONFIRMATION).result().fills[0]
            run_command("trades", "bust", fill.fill_id, "--reason=wrong price", "--site=b")

            (bust,) = next(batch.busts for batch in stream if batch.busts)
        self.assertEqual((bust.fill_id, bust.side, bust.reason), (fill.fill_id, Side.SELL, "wrong price"))

    def test_a_stream_confirms_a_fill(self) -> None:
        with self.trader.stream_fills() as stream:
            fill_id = self.trader.buy(self.bond, 100, 1).fills[0].fill_id
            self.assertFalse(next(batch for batch in stream if batch.confirms_fill(fill_id)).voids_fill(fill_id))

    def test_a_read_times_out_and_a_close_ends_an_iteration(self) -> None:
        stream = self.trader.watch_book(self.bond)
        while stream.read_next(0.2) is not None:
            pass
        threading.Timer(0.1, stream.close).start()
        self.assertEqual([book for book in stream if not book.offers], [])

    def test_bad_input_is_rejected_with_its_cause(self) -> None:
        for order, expected_reason in [
            (Order("MISSING", Side.BUY, 1, 1), "UNKNOWN_INSTRUMENT"),
            (Order(self.bond, Side.BUY, "0.000000001", 1), "INVALID_ARGUMENT"),
            (Order(self.bond, Side.BUY, "NaN", 1), "INVALID_ARGUMENT"),
            (Order(self.bond, Side.BUY, 1, 2**64), "INVALID_ARGUMENT"),
            (Order(self.bond, Side.BUY, 1, 0), "INVALID_QUANTITY"),
            (Order(self.bond, Side.BUY, 1, cast(int, float("nan"))), "MALFORMED_MESSAGE"),
        ]:
            with self.subTest(order), self.assertRaisesRegex(mulberry.RequestRejectedError, expected_reason):
                self.trader.submit(order).result()
        with self.assertRaisesRegex(mulberry.RequestRejectedError, "NOT_PERMITTED"):
            self.trader.post(self.bond, Side.SELL, 1, 1)
        with self.assertRaisesRegex(mulberry.RequestRejectedError, "must be positive"):
            self.dealer.amend(self.bond, self.offer_id, price=99, quantity=0)
        with self.assertRaisesRegex(mulberry.RequestRejectedError, "UNKNOWN_TARGET"):
            self.dealer.cancel(self.bond, 1)
        with self.assertRaisesRegex(TypeError, "float"):
            self.trader.buy(self.bond, 99.5, 1)  # type: ignore[arg-type]
        with self.assertRaisesRegex(mulberry.MulberryError, "INVALID_ARGUMENT"):
            self.trader.stream_fills("not a token")

    def test_risk_controls_are_listed_and_name_their_reason(self) -> None:
        banded = next(instrument for instrument in self.trader.list_instruments() if instrument.symbol == "BANDED")
        self.assertEqual((banded.reference_price, banded.price_band_percent), (Decimal("99.5"), Decimal("2.5")))
        with self.assertRaisesRegex(mulberry.RequestRejectedError, "PRICE_OUT_OF_BAND"):
            self.dealer.post("BANDED", Side.SELL, "9.95", 1)
        with mulberry.connect("limited") as limited:
            self.assertEqual(limited.buy(self.bond, 100, 2).reason, "DAILY_VALUE_LIMIT")

    def test_a_dead_process_leaves_an_unknown_outcome_and_triggers_cancel_on_disconnect(self) -> None:
        with mulberry.connect("cautious", cancel_on_disconnect=0.1) as session:
            session.post(self.bond, Side.SELL, 101, 10)
            wait_for_offers(self.trader, self.bond, 90_010)
            process = session._process._process
            process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
            unanswered = session.submit(mulberry.Post(self.bond, Side.SELL, 102, 1, request_id=7))
            process.kill()

            with self.assertRaisesRegex(mulberry.OutcomeUnknownError, "request_id=7"):
                unanswered.result()
            with self.assertRaisesRegex(mulberry.MulberryError, "UNAVAILABLE"):
                session.get_book(self.bond)
        wait_for_offers(self.trader, self.bond, 90_000)

    def test_the_command_answers_each_line_of_a_pipe(self) -> None:
        order = {"method": "order", "instrument": self.bond, "side": "buy", "price": 99.5, "quantity": 2}
        lines = ["{", json.dumps({"id": "typo", "time_in_froce": "fok"} | order), json.dumps({"id": 1} | order), "[]"]
        command = [os.environ["MULBERRY_LAUNCHER"], "session", "--json", "--account", "fund"]

        output = subprocess.run(command, input="\n".join(lines), capture_output=True, text=True, check=True).stdout

        logon, *answers = map(json.loads, output.splitlines())
        self.assertEqual(logon["logon"]["role"], "TRADER")
        errors = [(answer["id"], answer["error"]["reason"]) for answer in answers if "error" in answer]
        expected_errors = [(None, "MALFORMED_MESSAGE"), ("typo", "INVALID_ARGUMENT"), (None, "INVALID_ARGUMENT")]
        self.assertEqual(errors, expected_errors)
        self.assertEqual([answer["result"]["type"] for answer in answers if answer["id"] == 1], ["FILL"])

    def test_the_example_buys(self) -> None:
        output = subprocess.check_output([sys.executable, EXAMPLE_PATH, "fund", self.bond, "25"], text=True)
        self.assertIn("filled 25 at 99.5", output)


class BrokenProcessTest(unittest.TestCase):
    def connect_to_script(self, script: str) -> mulberry.Session:
        launcher = Path(self.enterContext(tempfile.TemporaryDirectory())) / "mulberry"
        launcher.write_text("#!/bin/sh\necho '{\"logon\":{}}'\n" + script + "\nwhile read -r line; do :; done\n")
        launcher.chmod(0o700)
        return self.enterContext(mulberry.connect("fund", launcher=launcher))

    def test_an_unreadable_answer_ends_the_calls_and_the_session(self) -> None:
        session = self.connect_to_script("read -r line; echo '{\"id\":1,[gc] Pause Young'")

        with self.assertRaisesRegex(mulberry.OutcomeUnknownError, "unreadable"):
            session.submit(mulberry.MassCancel()).result(20)
        with self.assertRaisesRegex(mulberry.MulberryError, "UNAVAILABLE"):
            session.cancel_all()

    def test_a_silent_process_is_killed_after_the_timeout_of_a_call(self) -> None:
        session = self.connect_to_script("")

        with patch("mulberry._process._ANSWER_MARGIN_SECONDS", 0), self.assertRaises(mulberry.OutcomeUnknownError):
            session.submit(mulberry.MassCancel(), timeout=0).result(20)
        # It could otherwise start the request later, under an id that the application does not know.
        self.assertIsNotNone(session._process._process.returncode)


class FillBatchTest(unittest.TestCase):
    def test_a_boundary_concerns_only_its_own_log_and_incarnation(self) -> None:
        batch = FillBatch((), (), "", confirmed_through=("a0-1-10",), lost_after=("b0-1-10",), unreachable_sites=())
        fill_ids = ["a0-1-9", "a0-1-10", "a0-1-11", "a0-11-9", "b0-1-10", "b0-1-11", "b1-1-11"]

        self.assertEqual(list(filter(batch.confirms_fill, fill_ids)), ["a0-1-9", "a0-1-10"])
        self.assertEqual(list(filter(batch.voids_fill, fill_ids)), ["b0-1-11"])
