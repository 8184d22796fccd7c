# A FIX replace that was lost with its site got no final answer

An independent tester (a model) found it in 0.5.0. A cut-off site answered a replace with 150=E and was retired, while the posting
sold out elsewhere.

**Cause.** A lost replace was settled only if its posting could still fill, and was recognized by the posting's last event, which
a later replace overwrites.

**Fix.** Each replace stores the event of its 150=E, and is settled if that event is lost, whatever the posting's state.

**Test.** `DealerReplaceTest`.

**Cost.** One more write per pending replace.
