"""Buys a bond at up to the best offer, with the Python package. See docs/integrating/python.md."""

import argparse

import mulberry


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account")
    parser.add_argument("symbol")
    parser.add_argument("quantity", type=int)
    parser.add_argument("--site", default="a")
    arguments = parser.parse_args()

    with mulberry.connect(arguments.account, site=arguments.site) as session:
        offers = session.get_book(arguments.symbol, depth=1).offers
        if not offers:
            raise SystemExit(f"nobody offers {arguments.symbol}")
        order = mulberry.Order(arguments.symbol, mulberry.Side.BUY, offers[0].price, arguments.quantity)
        outcome = session.submit(order, wait=mulberry.Stage.CONFIRMATION).result()
        for fill in outcome.fills:
            print(f"filled {fill.quantity} at {fill.price} as {fill.fill_id}")
        print(f"{outcome.filled_quantity} of {arguments.quantity}, at the stage {outcome.stage}")


if __name__ == "__main__":
    main()
