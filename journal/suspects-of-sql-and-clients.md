# Suspicions about SQL, the stream and the clients
