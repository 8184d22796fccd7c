# FIX orders and quotes have an allow-list of fields

## Problem

An independent tester (a model) sold an offer at 0.995 per unit to a bid of 99.5 percent of par, at 0.995: the gateway accepted both PriceTypes as the same number.
It also ignored Currency, SettlDate, a replace's Parties and a Logon's TestMessageIndicator. The cause was a deny-list of 17 tags for orders and 13 for quotes.
The dictionary allows well over 100 on each, and a reading found more that change a trade: commissions, allocations, trading sessions, strike prices, repo terms and benchmark curves.

## Options

| Option | Judgement |
|---|---|
| Lengthen the deny-list | The next omission trades silently again |
| Accept only the fields that the gateway reads | Rejects what stock clients always send, such as HandlInst, Currency and SecurityType |
| Convert prices between units | The venue has no par value, and a conversion would leave the tick grid |
| A currency and a price unit for each instrument | Right for a venue with several, but a change to the reference data and its formats |
| **An allow-list, with a price unit and a currency for each gateway** | An omission is a rejection that names the tag |

`FieldRules` has three kinds of field: those that the gateway honours, those that may have only the value that the venue implies, and those that describe without changing the trade.
The defaults are percent of par and USD. Cancels are exempt, because refusing one is worse than any field that it could carry.

## Cost

A client that sent SettlDate, or PriceType 2, is now rejected. SettlDate cannot be honoured, because the venue has no settlement calendar. Descriptions such as MaturityDate
are still not compared with the instrument, of which the venue knows only the name.

## Timestamps

The same tester placed an order whose OrigSendingTime was `20161231-23:59:60.500`. QuickFIX/J validates with a lenient parser and converts with a strict one, and the gateway took
the failure for an absent field. It now parses both header times itself, accepts second 60, and rejects what it cannot parse. Reading that code showed a second case: an OrigSendingTime
in the future, without PossDupFlag, gave a negative age that offset a wait behind a gap.

**Tests.** `FieldRulesTest` and `UnusualMessageTest`.
