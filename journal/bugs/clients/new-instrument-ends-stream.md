# A new instrument's fill ended a Python stream for good

**Found by** an independent tester (a model).

**Symptom.** With one link inside the site cut, a stream raised `UNKNOWN_INSTRUMENT`, also after the heal, and delivered 0 of 4 fills.

**Cause.** A node can get a fill before it has the instrument. `FillStream` took the batch first and looked its symbols up afterwards, so a failed or slow lookup could neither be repeated nor let the read time out.

**Fix.** It looks a symbol up when the report arrives, repeats that until it succeeds, and has no batch until then. The stored failure is gone.

**Cost.** None.

**Test.** `SingleSiteSessionTest.aFillThatPrecedesItsInstrumentIsDeliveredOnceTheNodeKnowsThat`.
