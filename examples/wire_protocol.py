"""Illustrates the wire protocol with one buy order, for authors of clients.

To trade from Python, see docs/integrating/python.md.
The account's secret is read from MULBERRY_SECRET. A production client must also send heartbeats, reconnect and carry
cursors; see docs/integrating/protocol.md.
"""

import argparse
import os
import socket
import ssl
import struct
import time
from decimal import Decimal
from enum import IntEnum
from typing import NamedTuple

PROTOCOL_VERSION = 1
SCHEMA_ID = 1
SCHEMA_VERSION = 0
PRICE_SCALE = 10**8
HEARTBEAT_INTERVAL_MS = 30_000
QUOTA_WAIT_MS = 250
SIDE_BUY = 0
TIME_IN_FORCE_IOC = 0
REPORT_TYPE_FILL = 3
TERMINAL_FLAG = 1

LENGTH_PREFIX = struct.Struct("<i")
MESSAGE_HEADER = struct.Struct("<HHHH")
GROUP_HEADER = struct.Struct("<HH")
TEXT_LENGTH = struct.Struct("<H")


class Template(IntEnum):
    LOGON = 1
    LOGON_ACCEPTED = 2
    LOGOUT = 3
    SUBSCRIBE_REPORTS = 5
    ORDER = 12
    EXECUTION_REPORT = 20
    CONFIRMATION = 21
    REQUEST_REJECTED = 22
    QUERY_REJECTED = 30
    INSTRUMENT_QUERY = 33
    INSTRUMENT_LIST = 34


class Message(NamedTuple):
    template_id: int
    block: bytes
    """The fixed fields. A newer schema may append to them."""
    tail: bytes
    """The groups and variable-length fields."""


class Report(NamedTuple):
    shard: int
    origin: int
    position: int
    timestamp: int
    report_type: int
    reason: int
    flags: int
    side: int
    account_id: int
    instrument_id: int
    request_id: int
    target_request_id: int
    price: int
    quantity: int


class Connection:
    def __init__(self, tls_socket: ssl.SSLSocket) -> None:
        self._socket = tls_socket
        self._input = tls_socket.makefile("rb")

    def send_message(self, template: Template, block: bytes, tail: bytes = b"") -> None:
        message = MESSAGE_HEADER.pack(len(block), template, SCHEMA_ID, SCHEMA_VERSION) + block + tail
        self._socket.sendall(LENGTH_PREFIX.pack(len(message)) + message)

    def receive_message(self, *expected: Template) -> Message:
        """Returns the next message of an expected template. Skips the others, and exits on a rejection."""
        while True:
            (length,) = LENGTH_PREFIX.unpack(self._read_exactly(LENGTH_PREFIX.size))
            data = self._read_exactly(length)
            block_length, template_id, _, _ = MESSAGE_HEADER.unpack_from(data)
            body = data[MESSAGE_HEADER.size :]
            message = Message(template_id, body[:block_length], body[block_length:])
            if template_id in (Template.LOGOUT, Template.REQUEST_REJECTED, Template.QUERY_REJECTED):
                raise SystemExit(f"rejected: {message.tail[TEXT_LENGTH.size :].decode()}")
            if template_id in expected:
                return message

    def _read_exactly(self, byte_count: int) -> bytes:
        data = self._input.read(byte_count)
        if len(data) < byte_count:
            raise ConnectionError("the node closed the connection")
        return data


def encode_text(text: str) -> bytes:
    data = text.encode()
    return TEXT_LENGTH.pack(len(data)) + data


def parse_price(text: str) -> int:
    scaled_price = Decimal(text) * PRICE_SCALE
    if scaled_price != int(scaled_price):
        raise ValueError(f"price {text} has more than 8 decimals")
    return int(scaled_price)


def log_on(connection: Connection, account: str, secret: str) -> int:
    """Logs on, starts the report stream at the present, and returns the cluster's number of sites."""
    logon = struct.pack("<Hi", PROTOCOL_VERSION, HEARTBEAT_INTERVAL_MS)
    connection.send_message(Template.LOGON, logon, encode_text(account) + encode_text(secret))
    empty_groups = GROUP_HEADER.pack(struct.calcsize("<B3q"), 0) + GROUP_HEADER.pack(struct.calcsize("<BBq"), 0)
    connection.send_message(Template.SUBSCRIBE_REPORTS, struct.pack("<i?", 0, False), empty_groups)
    *_, site_count = struct.unpack_from("<HiBHB", connection.receive_message(Template.LOGON_ACCEPTED).block)
    return int(site_count)


def find_instrument_id(connection: Connection, symbol: str) -> int:
    if not 1 <= len(symbol) <= 16:
        raise SystemExit(f"symbol {symbol!r} must have 1 to 16 characters")
    connection.send_message(Template.INSTRUMENT_QUERY, struct.pack("<qi16s", 1, 0, symbol.encode("ascii")))
    instruments = connection.receive_message(Template.INSTRUMENT_LIST).tail
    return int(struct.unpack_from("<i", instruments, GROUP_HEADER.size)[0])


def place_order(connection: Connection, instrument_id: int, price: int, quantity: int, site_count: int) -> None:
    request_id = time.time_ns() // 1000
    request_header = struct.pack("<qi3q", request_id, instrument_id, 0, 0, 0)
    terms = struct.pack("<BBqqqi", SIDE_BUY, TIME_IN_FORCE_IOC, price, quantity, 0, QUOTA_WAIT_MS)
    connection.send_message(Template.ORDER, request_header + terms)

    ended = False
    fill_count = 0
    unconfirmed: list[Report] = []
    while not ended or (unconfirmed and site_count > 1):
        message = connection.receive_message(Template.EXECUTION_REPORT, Template.CONFIRMATION)
        if message.template_id == Template.CONFIRMATION:
            shard, origin, position = struct.unpack_from("<BBq", message.block)
            unconfirmed = [
                fill for fill in unconfirmed if (fill.shard, fill.origin) != (shard, origin) or fill.position > position
            ]
            continue
        report = Report._make(struct.unpack_from("<BBqqBBBBiiqqqq", message.block))
        if request_id not in (report.request_id, report.target_request_id):
            continue
        ended = bool(report.flags & TERMINAL_FLAG)
        if report.report_type == REPORT_TYPE_FILL:
            print(f"filled {report.quantity} at {Decimal(report.price) / PRICE_SCALE:f}")
            fill_count += 1
            unconfirmed.append(report)
        elif ended:
            print(f"ended: reason {report.reason}")
    if fill_count and not unconfirmed:
        print("confirmed by a second site")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("ca_file")
    parser.add_argument("account")
    parser.add_argument("symbol")
    parser.add_argument("price", type=parse_price)
    parser.add_argument("quantity", type=int)
    arguments = parser.parse_args()

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(arguments.ca_file)
    tcp_socket = socket.create_connection((arguments.host, arguments.port), timeout=HEARTBEAT_INTERVAL_MS / 1000)
    with context.wrap_socket(tcp_socket, server_hostname=arguments.host) as tls_socket:
        connection = Connection(tls_socket)
        site_count = log_on(connection, arguments.account, os.environ["MULBERRY_SECRET"])
        instrument_id = find_instrument_id(connection, arguments.symbol)
        place_order(connection, instrument_id, arguments.price, arguments.quantity, site_count)


if __name__ == "__main__":
    main()
