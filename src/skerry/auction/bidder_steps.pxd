from skerry.auction.consensus.claim_table cimport ClaimTable
from skerry.auction.gossip.broadcast cimport Gossip
from skerry.auction.rebalancing.advert_table cimport AdvertTable

cdef class BidderSteps:
    cdef public Gossip _gossip
    cdef public ClaimTable _table
    cdef public AdvertTable _advert_table
    cdef public double _review_s, _renew_s, _bid_s, _bundle_s
