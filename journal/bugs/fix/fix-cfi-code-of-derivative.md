# A FIX order for a bond future traded the bond

An independent tester (a model) found it by reading before 0.7.0, and a test confirmed it. The list of accepted fields refused the SecurityTypes of derivatives and repos, but
FIX 4.4 names futures and options by CFICode, which counted as a description. The same list refused `231=1.0` and empty groups such as `78=0`, which mean nothing else than their absence.

**Fix.** The CFI categories F, O, H, S, J, K and L are refused, and so is Product 13 (financing). A fraction of zeros and an empty group are accepted.

**Test.** `FieldRulesTest`.
