# A changed `Program` object got the old results

**Found by** a model tester of the clients.

**How it showed.** `lockstep.run` yielded the first program's results for an edited script, and went on from another script's state. The tester of programs found it too.

**Cause.** Pickles of equal programs differ, so objects were not compared, and all had one name.

**Fix.** `model/fingerprint.py` digests an object's code and values, without what varies between processes. An object has the name of the file that defines its `simulate`. For a finished folder of 0.3.0, the pickle is loaded from the nodes' data and digested, so without that data the folder may be refused. The first fix compared those pickles' bytes, and missed an enum's values, a field's metadata and a kernel's signature, as a model tester of the change found. It also took an unchanged script for another if that had a `TypeVar` or NumPy's unseeded global generator, and let a resume keep the old bundle if the digests were equal. An object's bundle is now always sent.

**Test.** `test_a_program_object_is_told_from_others_like_a_file` in `tests/client/test_local_folder_history.py`.
