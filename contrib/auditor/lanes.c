/*
 * Adds up the lanes of many elements, as docs/reference/checksum.md says under "A table".
 *
 * That takes 32 compressions of BLAKE3 for each element, which is too many for Python. verify_shard.py compiles this file,
 * compares it with its own BLAKE3, and does everything else itself. It is written from the specification of BLAKE3.
 */
#include <stddef.h>
#include <stdint.h>
#include <string.h>

enum { CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8 };
enum { BLOCK = 64, CHUNK = 1024, STRETCHED = 2048, AT_ONCE = 16 };

/* One word of each of AT_ONCE compressions, which differ only in their counter. */
typedef uint32_t Words __attribute__((vector_size(4 * AT_ONCE)));
typedef uint64_t Lanes __attribute__((vector_size(8 * AT_ONCE)));

/* The arguments of one compression. */
typedef struct
{
	uint32_t	chain[8];
	uint32_t	block[16];
	uint32_t	counter;
	uint32_t	length;
	uint32_t	flags;
} Node;

#define IV {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19}
#define ROTATE(x, n) ((x) >> (n) | (x) << (32 - (n)))
#define HALF_MIX(a, b, c, d, word, first, second) \
	(v[a] += v[b] + (word), v[d] = ROTATE(v[d] ^ v[a], first), v[c] += v[d], v[b] = ROTATE(v[b] ^ v[c], second))
#define MIX(i, a, b, c, d) (HALF_MIX(a, b, c, d, m[2 * (i)], 16, 12), HALF_MIX(a, b, c, d, m[2 * (i) + 1], 8, 7))

/* Compresses a node under its own counter, and under the next ones. */
static void
compress(const Node *node, Words out[16])
{
	static const uint32_t iv[8] = IV;
	static const int shuffle[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
	const Words all = {0};
	const Words steps = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
	const uint32_t *h = node->chain;
	Words		v[16] = {all + h[0], all + h[1], all + h[2], all + h[3], all + h[4], all + h[5], all + h[6], all + h[7],
		all + iv[0], all + iv[1], all + iv[2], all + iv[3], steps + node->counter, all, all + node->length, all + node->flags};
	uint32_t	m[16];

	memcpy(m, node->block, sizeof m);
	for (int round = 0; round < 7; round++)
	{
		uint32_t	before[16];

		MIX(0, 0, 4, 8, 12);
		MIX(1, 1, 5, 9, 13);
		MIX(2, 2, 6, 10, 14);
		MIX(3, 3, 7, 11, 15);
		MIX(4, 0, 5, 10, 15);
		MIX(5, 1, 6, 11, 12);
		MIX(6, 2, 7, 8, 13);
		MIX(7, 3, 4, 9, 14);
		memcpy(before, m, sizeof m);
		for (int i = 0; i < 16; i++)
			m[i] = before[shuffle[i]];
	}
	for (int i = 0; i < 8; i++)
	{
		out[i] = v[i] ^ v[i + 8];
		out[i + 8] = v[i + 8] ^ h[i];
	}
}

static void
chaining_value(Node node, uint32_t into[8])
{
	Words		out[16];

	compress(&node, out);
	for (int i = 0; i < 8; i++)
		into[i] = out[i][0];
}

static void
load_block(Node *node, const uint8_t *data, size_t length)
{
	memset(node->block, 0, BLOCK);
	for (size_t i = 0; i < length; i++)
		node->block[i / 4] |= (uint32_t) data[i] << 8 * (i % 4);
	node->length = length;
}

/* Gives the last compression of the tree over data, whose first chunk has this number. */
static Node
top_node(const uint8_t *data, size_t length, uint32_t chunk)
{
	Node		node = {.chain = IV, .length = BLOCK, .flags = PARENT};

	if (length > CHUNK)
	{
		size_t		left = CHUNK;

		while (2 * left < length)
			left *= 2;
		chaining_value(top_node(data, left, chunk), node.block);
		chaining_value(top_node(data + left, length - left, chunk + left / CHUNK), node.block + 8);
		return node;
	}
	node.counter = chunk;
	node.flags = CHUNK_START;
	for (; length > BLOCK; data += BLOCK, length -= BLOCK)
	{
		load_block(&node, data, BLOCK);
		chaining_value(node, node.chain);
		node.flags = 0;
	}
	load_block(&node, data, length);
	node.flags |= CHUNK_END;
	return node;
}

/* The elements lie one after another in data. */
void
add_up_lanes(const uint8_t *data, const uint64_t *lengths, size_t count, uint64_t lanes[STRETCHED / 8])
{
	Lanes		sums[STRETCHED / BLOCK / AT_ONCE][8] = {0};

	for (size_t element = 0; element < count; data += lengths[element++])
	{
		Node		root = top_node(data, lengths[element], 0);

		root.flags |= ROOT;
		for (; root.counter < STRETCHED / BLOCK; root.counter += AT_ONCE)
		{
			Words		out[16];

			compress(&root, out);
			for (int i = 0; i < 8; i++)
				sums[root.counter / AT_ONCE][i] += __builtin_convertvector(out[2 * i], Lanes) | __builtin_convertvector(out[2 * i + 1], Lanes) << 32;
		}
	}
	for (int block = 0; block < STRETCHED / BLOCK; block++)
		for (int i = 0; i < 8; i++)
			lanes[8 * block + i] = sums[block / AT_ONCE][i][block % AT_ONCE];
}
