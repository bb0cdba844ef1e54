cdef int RECORD_BYTES, _WORTH_COMPRESSING, _MOST_RECORDS, _RAW_DEFLATE

cdef bytes _compress(records)
cdef list _decompress(bytes data)
