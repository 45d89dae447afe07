# After an ECN congestion mark, a migration ignored a connection's replies

**Found by** a model-run test of the fixes (fixes-7/01). An urgent byte became ordinary data, and a closed connection blocked a drain.

**Cause.** The probes compared a reply's flags with ACK. After a mark, each segment also has ECE.

**Fix.** Parsing drops both ECN flags. **Cost.** None. **Test.** `test_probes_work_after_a_congestion_mark`.
