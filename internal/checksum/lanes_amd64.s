#include "textflag.h"

// Both functions use AVX2 if there is that, and else SSE2, which every amd64 processor has.

#define STEP(op, offset) \
	MOVOU offset(DI), X0; \
	MOVOU offset(SI), X1; \
	op    X1, X0;         \
	MOVOU X0, offset(DI)

#define WIDE_STEP(op, offset) \
	VMOVDQU offset(DI), Y0;     \
	op      offset(SI), Y0, Y0; \
	VMOVDQU Y0, offset(DI)

#define ALL_LANES(op, wideOp) \
	CMPB ·hasAVX2(SB), $0; \
	JEQ  narrow;           \
	MOVQ $16, CX;          \
wide:                      \
	WIDE_STEP(wideOp, 0);  \
	WIDE_STEP(wideOp, 32); \
	WIDE_STEP(wideOp, 64); \
	WIDE_STEP(wideOp, 96); \
	ADDQ $128, DI;         \
	ADDQ $128, SI;         \
	DECQ CX;               \
	JNZ  wide;             \
	VZEROUPPER;            \
	RET;                   \
narrow:                    \
	MOVQ $32, CX;  \
loop:              \
	STEP(op, 0);   \
	STEP(op, 16);  \
	STEP(op, 32);  \
	STEP(op, 48);  \
	ADDQ $64, DI;  \
	ADDQ $64, SI;  \
	DECQ CX;       \
	JNZ  loop

// func addLanes(dst, src *lanes)
TEXT ·addLanes(SB), NOSPLIT, $0-16
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	ALL_LANES(PADDQ, VPADDQ)
	RET

// func subtractLanes(dst, src *lanes)
TEXT ·subtractLanes(SB), NOSPLIT, $0-16
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	ALL_LANES(PSUBQ, VPSUBQ)
	RET
