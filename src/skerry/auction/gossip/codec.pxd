cdef int RECORD_BYTES, _COMPRESSED, _DIGEST_BYTES, _MOST_RECORDS, _RAW_DEFLATE

cdef bytes _compress(bytes rows)
cdef bytes _decompress(bytes data)
