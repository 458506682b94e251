#include "textflag.h"

// Both functions use SSE2 only, which every amd64 processor has.

#define STEP(op, offset) \
	MOVOU offset(DI), X0; \
	MOVOU offset(SI), X1; \
	op    X1, X0;         \
	MOVOU X0, offset(DI)

#define ALL_LANES(op) \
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
	ALL_LANES(PADDQ)
	RET

// func subtractLanes(dst, src *lanes)
TEXT ·subtractLanes(SB), NOSPLIT, $0-16
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	ALL_LANES(PSUBQ)
	RET
