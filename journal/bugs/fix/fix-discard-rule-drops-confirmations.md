# The documented rule for PossResend dropped confirmations

An independent tester (a model) found it before 0.6.0. After an ordinary restart and a reset, a client that discarded each report with PossResend and a
known ExecID never saw its fill confirmed.

**Cause.** A TradeCaptureReport has the ExecID of its fill, and the manual's rule overlooked that.

**Fix.** The rule compares MsgType and ExecID. No code changed, so there is no test.

**Cost.** Nothing.
