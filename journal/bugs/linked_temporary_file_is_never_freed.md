# A temporary file that was linked after a rejoin was not freed

**Found by:** A tester, a model.

**Symptom:** An `O_TMPFILE` file stayed open across a crash of its daemon, and was then linked. After another node had removed it, its space was still allocated 60 s later.

**Cause:** The adopter of the file's table entry had requested its open lock before the link. The holders get one callback per request, and the link made their kernels cache the file again.
The removal adds no second entry, so nothing asked them to drop it.

**Fix:** Every 15 s, a node looks at its closed files whose open lock a reclaimer awaits, and drops those that are removed temporary files. Repeating the request instead would
cost messages for every adopted orphan, since the adopter does not know which are temporary.

A holder of release 1.3.0 still keeps the file. Until its removal or the last reference, `rollfs orphans` lists the linked file.

**Cost:** One pass over the references of a node every 15 s.

**Test:** The scenario.
