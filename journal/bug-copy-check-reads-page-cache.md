# The check of `metadata.copy` compared memory with memory

**Found by.** An independent test of the replicated store (a model).

**Symptom.** One bit was flipped on the devices of two running replicas. Neither noticed, and a power cut 70 s later needed a restore.

**Cause.** The check read the file each minute, which kept it in the page cache. Its test damaged the file through the file system.

**Fix.** The check drops the file's pages first. So does the verification of blobs, which had the same mistake.

**Cost.** One read of the file from the device each minute.

**Test.** `test_check_reads_the_device_and_not_the_page_cache` in `tests/coordinator/consensus/test_copy_file.py`.
