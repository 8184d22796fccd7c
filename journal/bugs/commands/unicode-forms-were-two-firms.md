# Two Unicode forms of one name were two firms

Found by an independent tester (a model). `Crédit Boréal` in NFC and in NFD created two permanent firms. With a daily limit of 10,000 the firm filled 90,000, and traded with itself.

**Cause.** Three places compared names, each only without regard to letter case.

**Fix.** `FirmNames` serves the accounts file, the node's own check, the counterparties file and every lookup. It compares names in NFKC, with one apostrophe, quotation mark, dash and space, and without
invisible characters. Another form joins the stored firm, and a new name is stored in NFC. An exact match comes first, so two forms that 0.7.0 stored stay two firms, and each can be named.

**Options.** Normalizing the stored names would merge firms whose trades and limits are separate. Ignoring accents would merge different companies, such as Müller and Muller.

**Cost.** A lookup without an exact match builds an index once for each version of the accounts. No format changed.

**Test.** `FirmAssignerTest`, and `ReferenceFilesTest.firmsKeepTheirStoredOrFirstSpelling`.
