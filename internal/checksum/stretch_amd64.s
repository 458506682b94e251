#include "textflag.h"

// An element takes 32 compressions of BLAKE3 that differ only in their counter. The library does 16 at a time, and each step of
// those must wait for the one before, so half of the processor's vector units idle. This does all 32 at once, and adds them
// to the sums without storing them first. Z0 to Z15 have the
// sixteen words of the first 16 states, and Z16 to Z31 those of the others.

// The fields of a guts.Node.
#define CV(i)    (4*i)(SI)
#define WORD(i)  (32+4*i)(SI)
#define LENGTH   104(SI)
#define FLAGS    108(SI)

#define HALF_MIX(a, b, c, d, word, first, second) \
	VPADDD.BCST WORD(word), a, a; \
	VPADDD      b, a, a;          \
	VPXORD      a, d, d;          \
	VPRORD      $first, d, d;     \
	VPADDD      d, c, c;          \
	VPXORD      c, b, b;          \
	VPRORD      $second, b, b

// Each takes one word of the block for each of its four mixes.
#define COLUMNS(m0, m1, m2, m3, first, second) \
	HALF_MIX(Z0, Z4, Z8, Z12, m0, first, second);    \
	HALF_MIX(Z16, Z20, Z24, Z28, m0, first, second); \
	HALF_MIX(Z1, Z5, Z9, Z13, m1, first, second);    \
	HALF_MIX(Z17, Z21, Z25, Z29, m1, first, second); \
	HALF_MIX(Z2, Z6, Z10, Z14, m2, first, second);   \
	HALF_MIX(Z18, Z22, Z26, Z30, m2, first, second); \
	HALF_MIX(Z3, Z7, Z11, Z15, m3, first, second);   \
	HALF_MIX(Z19, Z23, Z27, Z31, m3, first, second)

#define DIAGONALS(m0, m1, m2, m3, first, second) \
	HALF_MIX(Z0, Z5, Z10, Z15, m0, first, second);   \
	HALF_MIX(Z16, Z21, Z26, Z31, m0, first, second); \
	HALF_MIX(Z1, Z6, Z11, Z12, m1, first, second);   \
	HALF_MIX(Z17, Z22, Z27, Z28, m1, first, second); \
	HALF_MIX(Z2, Z7, Z8, Z13, m2, first, second);    \
	HALF_MIX(Z18, Z23, Z24, Z29, m2, first, second); \
	HALF_MIX(Z3, Z4, Z9, Z14, m3, first, second);    \
	HALF_MIX(Z19, Z20, Z25, Z30, m3, first, second)

#define ROUND(m0, m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13, m14, m15) \
	COLUMNS(m0, m2, m4, m6, 16, 12);      \
	COLUMNS(m1, m3, m5, m7, 8, 7);        \
	DIAGONALS(m8, m10, m12, m14, 16, 12); \
	DIAGONALS(m9, m11, m13, m15, 8, 7)

#define START(from, a, b) \
	VPBROADCASTD from, a; \
	VMOVDQA32    a, b

#define FINISH(i, low, high) \
	VPXORD      high, low, low; \
	VPXORD.BCST CV(i), high, high

// Turns four registers, of one word each, into four whose quarters each have those four words of one state.
#define GATHER(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z16;   \
	VPUNPCKHDQ  b, a, Z17;   \
	VPUNPCKLDQ  d, c, Z18;   \
	VPUNPCKHDQ  d, c, Z19;   \
	VPUNPCKLQDQ Z18, Z16, a; \
	VPUNPCKHQDQ Z18, Z16, b; \
	VPUNPCKLQDQ Z19, Z17, c; \
	VPUNPCKHQDQ Z19, Z17, d

// Adds one output to the total and to the share, whose mask K1 is empty if there is none. Where K2 is set, it is subtracted instead.
#define ADD(offset, a) \
	VPSUBQ    a, Z31, K2, a;          \
	VPADDQ    offset(DI), a, Z20;     \
	VMOVDQU64 Z20, offset(DI);        \
	VPADDQ    offset(DX), a, K1, a;   \
	VMOVDQU64 a, K1, offset(DX)

// Joins such quarters into the outputs i, i+4, i+8 and i+12.
#define COUNT(i, a, b, c, d) \
	VSHUFI32X4 $0x88, b, a, Z16;   \
	VSHUFI32X4 $0xdd, b, a, Z17;   \
	VSHUFI32X4 $0x88, d, c, Z18;   \
	VSHUFI32X4 $0xdd, d, c, Z19;   \
	VSHUFI32X4 $0x88, Z18, Z16, a; \
	VSHUFI32X4 $0x88, Z19, Z17, b; \
	VSHUFI32X4 $0xdd, Z18, Z16, c; \
	VSHUFI32X4 $0xdd, Z19, Z17, d; \
	ADD((64*i), a);                \
	ADD((64*i+256), b);            \
	ADD((64*i+512), c);            \
	ADD((64*i+768), d)

// The second 16 states wait on the stack, while the first need some registers.
#define SAVE(i, a, b, c, d) \
	VMOVDQA32 a, (256*i)(R8);     \
	VMOVDQA32 b, (256*i+64)(R8);  \
	VMOVDQA32 c, (256*i+128)(R8); \
	VMOVDQA32 d, (256*i+192)(R8)

#define LOAD(i, a, b, c, d) \
	VMOVDQA32 (256*i)(R8), a;     \
	VMOVDQA32 (256*i+64)(R8), b;  \
	VMOVDQA32 (256*i+128)(R8), c; \
	VMOVDQA32 (256*i+192)(R8), d

// func countAVX512(total, share *lanes, root *guts.Node, iv *[8]uint32, counters *[32]uint32, hasShare, subtracts uint16)
TEXT ·countAVX512(SB), 0, $1088-44
	MOVQ  total+0(FP), DI
	MOVQ  share+8(FP), DX
	MOVQ  root+16(FP), SI
	MOVQ  iv+24(FP), AX
	MOVQ  counters+32(FP), BX
	KMOVW hasShare+40(FP), K1
	KMOVW subtracts+42(FP), K2
	LEAQ  63(SP), R8
	ANDQ  $-64, R8

	START(CV(0), Z0, Z16)
	START(CV(1), Z1, Z17)
	START(CV(2), Z2, Z18)
	START(CV(3), Z3, Z19)
	START(CV(4), Z4, Z20)
	START(CV(5), Z5, Z21)
	START(CV(6), Z6, Z22)
	START(CV(7), Z7, Z23)
	START(0(AX), Z8, Z24)
	START(4(AX), Z9, Z25)
	START(8(AX), Z10, Z26)
	START(12(AX), Z11, Z27)
	VMOVDQU32 0(BX), Z12
	VMOVDQU32 64(BX), Z28
	VPXORD    Z13, Z13, Z13
	VPXORD    Z29, Z29, Z29
	START(LENGTH, Z14, Z30)
	START(FLAGS, Z15, Z31)

	ROUND(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	ROUND(2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
	ROUND(3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1)
	ROUND(10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6)
	ROUND(12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4)
	ROUND(9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7)
	ROUND(11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13)

	SAVE(0, Z16, Z17, Z18, Z19)
	SAVE(1, Z20, Z21, Z22, Z23)
	SAVE(2, Z24, Z25, Z26, Z27)
	SAVE(3, Z28, Z29, Z30, Z31)
	VPXORD Z31, Z31, Z31
	MOVQ   $2, CX

half:
	FINISH(0, Z0, Z8)
	FINISH(1, Z1, Z9)
	FINISH(2, Z2, Z10)
	FINISH(3, Z3, Z11)
	FINISH(4, Z4, Z12)
	FINISH(5, Z5, Z13)
	FINISH(6, Z6, Z14)
	FINISH(7, Z7, Z15)
	GATHER(Z0, Z1, Z2, Z3)
	GATHER(Z4, Z5, Z6, Z7)
	GATHER(Z8, Z9, Z10, Z11)
	GATHER(Z12, Z13, Z14, Z15)
	COUNT(0, Z0, Z4, Z8, Z12)
	COUNT(1, Z1, Z5, Z9, Z13)
	COUNT(2, Z2, Z6, Z10, Z14)
	COUNT(3, Z3, Z7, Z11, Z15)
	DECQ CX
	JZ   done
	ADDQ $1024, DI
	ADDQ $1024, DX
	LOAD(0, Z0, Z1, Z2, Z3)
	LOAD(1, Z4, Z5, Z6, Z7)
	LOAD(2, Z8, Z9, Z10, Z11)
	LOAD(3, Z12, Z13, Z14, Z15)
	JMP  half

done:
	VZEROUPPER
	RET
