# At a nearly full disk, the 21st mass cancel was refused

**Found by.** An independent tester (a model).

**Symptom.** A session alternated 200 refused orders and one mass cancel. After 20 mass cancels, of 4,096 promised, all were refused, and
its order at another site filled.

**Cause.** The gateway sends a withdrawal for each refused request ahead of the next mass cancel. Each counted as a mass cancel, although it
logs no event.

**Fix.** A withdrawal that is exempt from the allowance does not use it.

**Test.** `DiskAllowanceTest`.

**Cost.** Nothing.
