# L6. A lab that was killed left its endpoints' incidents behind

Status: fixed

**Found by** CI, on a machine with a load of over 200.

**How it showed.** Two more entries were in the temporary directory after the lab had gone.

**Cause.** By reading: a stall is an incident, and each endpoint made its state directory to store it. Only the lab removes those.

**Fix.** A lab's endpoints store no incidents, since nobody could read them. A process that sweeps up after the lab would itself outlive it.

**Test.** `no_process_or_file_outlives_an_interrupted_lab`, which now stalls the endpoints first.
