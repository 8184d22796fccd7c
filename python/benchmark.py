"""Times the package against a new local cluster, with the accounts and the instrument of `mulberry cluster start`."""

import argparse
import statistics
import time

import mulberry
from mulberry import Order, Side

SYMBOL = "UST10Y"
WINDOW_SIZE = 500
ROUND_TRIP_COUNT = 2000


def print_round_trips(label: str, seconds: list[float]) -> None:
    percentiles = statistics.quantiles(seconds, n=100)
    print(f"{label}: median {percentiles[49] * 1000:.2f} ms, p99 {percentiles[98] * 1000:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("order_counts", type=int, nargs="+")
    order_counts = parser.parse_args().order_counts
    order = Order(SYMBOL, Side.BUY, 100, 1)

    start = time.perf_counter()
    with mulberry.connect("dealer-1") as dealer:
        print(f"connect: {time.perf_counter() - start:.2f} s")
        dealer.post(SYMBOL, Side.SELL, 100, 10**12)
        with mulberry.connect("trader-1") as trader:
            for order_count in order_counts:
                with dealer.stream_fills() as stream:
                    token = next(stream).token
                start = time.perf_counter()
                fill_count = 0
                for _ in range(order_count // WINDOW_SIZE):
                    futures = [trader.submit(order) for _ in range(WINDOW_SIZE)]
                    fill_count += sum(len(future.result().fills) for future in futures)
                print(f"{fill_count} filled orders: {time.perf_counter() - start:.2f} s")

                start = time.perf_counter()
                with dealer.stream_fills(token) as stream:
                    while fill_count > 0:
                        fill_count -= len(next(stream).fills)
                print(f"their replay from a token: {time.perf_counter() - start:.2f} s")

            for label, call in [
                ("call without the venue", trader.generate_request_id),
                ("filled order", lambda: trader.submit(order).result()),
            ]:
                seconds = []
                for _ in range(ROUND_TRIP_COUNT):
                    start = time.perf_counter()
                    call()
                    seconds.append(time.perf_counter() - start)
                print_round_trips(label, seconds)


if __name__ == "__main__":
    main()
