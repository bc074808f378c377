# One failed read erased an intact body chunk

**Found by** a model-run test of storage. A model's reading of the code added the cases of the sweep and the start.

**Symptom.** After one `EIO`, `previous_response_id` answered 400 `previous_response_not_found` for good.

**Cause.** A failed read removed the chunk from the index, and the next sweep erased what the index lacked. A sweep also
removed a file whose chunks it could not read, or which the start could not index. A replica then told its peers that it
lacked the chunk, which could end a request in `prompt_lost`.

**Fix.** A failed read only makes the chunk suspect. It counts as missing, so it is fetched and never confirmed, but it
stays on disk until it is replaced or unused, and each use reads it again. A file that could not be indexed is read
again at each collection, and stays while any needed chunk is missing. Only a failed checksum counts as absence. A
Response without a readable body answers 503.

**Tests.** `TestReadErrorNeitherLosesNorErasesChunk` and `TestResponseWithoutIntactBodyIsUnavailable`.
