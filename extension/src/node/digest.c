/*
 * digest.c
 *		SHA-256 and HMAC, for what a commit signs.
 *
 * PostgreSQL's own functions go through OpenSSL's EVP, which looks the algorithm up by its
 * name at each use.  A backend has none of that code in its cache, and spent a twelfth of a
 * payment there (journal/where-a-commits-cpu-goes.md).  So these call the hash itself, in
 * the library that the server has loaded.  They keep nothing in a
 * transaction's memory, since they are used after a commit.
 */
#include "postgres.h"

#ifdef USE_OPENSSL
#include <openssl/sha.h>
#endif

#include "common/cryptohash.h"
#include "utils/memutils.h"

#include "node/node.h"

/* Of two texts in a row. */
static bool
hash(const void *first, size_t first_size, const void *second, size_t second_size, uint8 result[TM_MAC_SIZE])
{
#ifdef USE_OPENSSL
	SHA256_CTX	state;

	return SHA256_Init(&state) && SHA256_Update(&state, first, first_size) && SHA256_Update(&state, second, second_size) &&
		SHA256_Final(result, &state);
#else
	static pg_cryptohash_ctx *state;

	if (state == NULL)
	{
		MemoryContext context = MemoryContextSwitchTo(TopMemoryContext);

		state = pg_cryptohash_create(PG_SHA256);
		MemoryContextSwitchTo(context);
	}
	return pg_cryptohash_init(state) == 0 && pg_cryptohash_update(state, first, first_size) == 0 &&
		pg_cryptohash_update(state, second, second_size) == 0 && pg_cryptohash_final(state, result, TM_MAC_SIZE) == 0;
#endif
}

bool
tm_sha256(const void *text, size_t size, uint8 result[TM_MAC_SIZE])
{
	return hash(text, size, "", 0, result);
}

static bool
hash_under_key(const uint8 *key, size_t key_size, uint8 pad, const void *text, size_t size, uint8 result[TM_MAC_SIZE])
{
	uint8		block[PG_SHA256_BLOCK_LENGTH];

	memset(block, pad, sizeof(block));
	for (int i = 0; i < key_size; i++)
		block[i] ^= key[i];
	return hash(block, sizeof(block), text, size, result);
}

/* HMAC-SHA-256 (RFC 2104), for a key of one block at most. */
bool
tm_mac(const void *key, size_t key_size, const void *text, size_t size, uint8 mac[TM_MAC_SIZE])
{
	uint8		inner[TM_MAC_SIZE];

	return key_size <= PG_SHA256_BLOCK_LENGTH && hash_under_key(key, key_size, 0x36, text, size, inner) &&
		hash_under_key(key, key_size, 0x5c, inner, sizeof(inner), mac);
}
