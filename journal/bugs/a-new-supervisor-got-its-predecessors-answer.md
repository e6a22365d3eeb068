# A new supervisor got its predecessor's answer

Found by a tester of restarts, who read it in the code. It has not been seen in a running node.

**Cause.** A bus that drops a session from the future gets a new controller and supervisor, while its shard's driver runs on. The node kept only the last asker of each device. So if a request was under way, its answer went to the new supervisor,
and each later answer could be taken for that to the next request. A write of the former supervisor could also go on.

**Fix.** The node tells such a request to write no more, drops its answer, and gives the driver the new one only then.

**Cost.** The new supervisor's first reading waits for one request.

**Test.** `a_new_supervisor_does_not_get_the_answer_to_its_predecessor_s_request`.
