# A review of four arguments that no fix exists

The reviewer was a model that had written none of them.

| Claim | Verdict |
|---|---|
| Another process's copy of a mass cancel cannot spare later postings | Rejected, and [fixed](../bugs/cancels/copy-of-another-process-lacks-sender.md) |
| [A logon without a token during an outage](../bugs/clients/late-stream-omits-late-import.md) cannot get exactly the later reports | Accepted |
| [A session that resumes at a replacement](../bugs/clients/resumed-session-waits-at-a-replacement.md) must wait for the history | Accepted if its account has an event in the missing range. Otherwise rejected, and still open |
| [A FIX quote's answer](../bugs/fix/fix-quote-answer-waits-for-heal.md) must wait for the heal | Accepted for a smaller quote. For one of the same size it is a trade-off, and still open |

## The logon without a token

The two runs are equal at the followers and the client, and the properties demand opposite answers. A third kind of answer does not escape it. Delivering the entry as a possible repeat helps only an application that can
compare it with earlier fills, and one that has stored those can store a token. Nothing is lost: the request precedes the logon, and the session's reads show it.

## The resumed session

A report that overtakes a missed one breaks the causal order, and only a site that has the missed event can supply it. That half stands.

The other half is weaker than its file says. A fix needs no write on the order's path and no scan, because each survivor's leader already has every account's last event in `AccountActivity`. The replacement's leader could fetch that
table once, and skip the missing range for an account whose last event precedes its token. That takes a new message between sites, and works only back to the start of the survivor's process. It is not built.
The wait is a delay with no wrong answer, and a session that was connected at another site has a token that is seconds old, whose events are fetched first.

## The FIX quote

The file's argument assumes that the unreachable site was given a share of the new side, which is a choice. A stronger one needs no such assumption. The manual promises three things:

1. A new side is live at once.
2. After QuoteStatus 0, all sites together fill at most its size.
3. A quote with QuoteStatus 5 has not traded.

Let site c hold 300 of the previous side and be cut off, which the dealer's site cannot know yet. The dealer quotes 100, and 10 of that trade at once. Status 5 is now false. Status 0 may be false, because c can fill its 300
at any time before it hears. So no answer can be given before the heal, wherever the new side's quota is. Only a suspension timeout bounds that wait.

That does not cover a quote that is larger than all that the other sites hold of its predecessors, as in the test that is expected to fail. Two designs would answer it:

| Design, not built | Cost |
|---|---|
| Keep the new side's quota at its home until the cancel of the previous one is final | After every quote, the other sites have nothing to fill for a round trip. That hurts each healthy requote to help the first second of a partition |
| Each site deducts its late fills of the previous side from its share of the new one | A new ledger rule, which must also return the deduction for fills that preceded the answer |

The side is live and its fills are reported meanwhile, so this too is a delay with no wrong answer.
