"""The *front process*, which serves a busy node's connections, so that its event loop need not.

The node still accepts each connection, and then lends its socket. The front does the TLS, and passes plain
bytes to and from the node's usual protocols. Once the node has accepted a plain request on a connection, it
names that request's head. The front then *diverts* each further request with that head: the node gets only
the body, in a stream that it reads once for each record, and answers all of a record's in one message.

The front decides nothing. It sends 200 only when the node gives it that answer, and passes any request that
the node has not settled to the node again, whole. That is safe, as a resend always is. So losing the front
only ends its connections.
"""
