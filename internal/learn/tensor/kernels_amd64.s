//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// In every kernel, AX is the element index and CX the element count (of one row, if there are rows).

// REDUCE runs STEP over all elements. It uses four accumulators, Y0 to Y3, to hide the latency of
// the fused multiply-add, and leaves the sum of their lanes in X0.
#define REDUCE(STEP) \
	VXORPS Y0, Y0, Y0       \
	VXORPS Y1, Y1, Y1       \
	VXORPS Y2, Y2, Y2       \
	VXORPS Y3, Y3, Y3       \
	XORQ   AX, AX           \
	MOVQ   CX, BX           \
	ANDQ   $-32, BX         \
	JZ     single           \
unrolled:                   \
	STEP(0, Y0, Y8)         \
	STEP(32, Y1, Y9)        \
	STEP(64, Y2, Y10)       \
	STEP(96, Y3, Y11)       \
	ADDQ   $32, AX          \
	CMPQ   AX, BX           \
	JLT    unrolled         \
single:                     \
	CMPQ   AX, CX           \
	JGE    done             \
	STEP(0, Y0, Y8)         \
	ADDQ   $8, AX           \
	JMP    single           \
done:                       \
	VADDPS Y1, Y0, Y0       \
	VADDPS Y3, Y2, Y2       \
	VADDPS Y2, Y0, Y0       \
	FOLD(VADDPS, Y0, X0)

// FOLD combines the eight lanes of WIDE with OPERATION into lane 0 of its lower half, NARROW.
#define FOLD(OPERATION, WIDE, NARROW) \
	VEXTRACTF128 $1, WIDE, X4         \
	OPERATION    X4, NARROW, NARROW   \
	VPSHUFD      $0x4e, NARROW, X4    \
	OPERATION    X4, NARROW, NARROW   \
	VPSHUFD      $0xb1, NARROW, X4    \
	OPERATION    X4, NARROW, NARROW

// NEXT ends the loop of an element-wise kernel, and returns after the last element.
#define NEXT \
	ADDQ $8, AX \
	CMPQ AX, CX \
	JLT  loop   \
	VZEROUPPER  \
	RET

#define DOT_STEP(OFFSET, SUM, UNUSED) \
	VMOVUPS     OFFSET(SI)(AX*4), Y4 \
	VFMADD231PS OFFSET(DI)(AX*4), Y4, SUM

#define DOT_I8_STEP(OFFSET, SUM) \
	VPMOVSXBW OFFSET(DI)(AX*1), Y4         \
	VPMADDWD  (2*OFFSET)(SI)(AX*2), Y4, Y4 \
	VPADDD    Y4, SUM, SUM

#define DISTANCE_STEP(OFFSET, SUM, UNUSED) \
	VMOVUPS     OFFSET(SI)(AX*4), Y4     \
	VSUBPS      OFFSET(DI)(AX*4), Y4, Y4 \
	VFMADD231PS Y4, Y4, SUM

#define MEASURE_STEP(OFFSET, SUM, MAXIMUM) \
	VPAND       OFFSET(SI)(AX*4), Y7, Y4 \
	VPMAXUD     Y4, MAXIMUM, MAXIMUM     \
	VFMADD231PS Y4, Y4, SUM

// func dotAVX2(a, b *float32, count int) float32
TEXT ·dotAVX2(SB), NOSPLIT, $0-28
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ count+16(FP), CX
	REDUCE(DOT_STEP)
	VZEROUPPER
	MOVSS X0, ret+24(FP)
	RET

// TILE_STEP multiplies the rows in Y12 to Y14 by one column.
#define TILE_STEP(COLUMN, FIRST, SECOND, THIRD) \
	VMOVUPS     (COLUMN)(AX*4), Y15 \
	VFMADD231PS Y15, Y12, FIRST     \
	VFMADD231PS Y15, Y13, SECOND    \
	VFMADD231PS Y15, Y14, THIRD

// STORE_TILE_ROW stores the sum of the lanes of each of four accumulators.
#define STORE_TILE_ROW(OFFSET, FIRST, SECOND, THIRD, FOURTH) \
	VHADDPS      SECOND, FIRST, Y12 \
	VHADDPS      FOURTH, THIRD, Y13 \
	VHADDPS      Y13, Y12, Y12      \
	VEXTRACTF128 $1, Y12, X13       \
	VADDPS       X13, X12, X12      \
	VMOVUPS      X12, OFFSET(DI)

// func dotTileAVX2(tile *Tile, rows *[TileRows][]float32, columns *[TileColumns][]float32, count int)
TEXT ·dotTileAVX2(SB), NOSPLIT, $0-32
	MOVQ tile+0(FP), DI
	MOVQ rows+8(FP), AX     // A slice header has 24 bytes.
	MOVQ 0(AX), SI
	MOVQ 24(AX), BX
	MOVQ 48(AX), DX
	MOVQ columns+16(FP), AX
	MOVQ 0(AX), R8
	MOVQ 24(AX), R9
	MOVQ 48(AX), R10
	MOVQ 72(AX), R11
	MOVQ count+24(FP), CX
	XORQ AX, AX
	VZEROALL

loop:
	VMOVUPS (SI)(AX*4), Y12
	VMOVUPS (BX)(AX*4), Y13
	VMOVUPS (DX)(AX*4), Y14
	TILE_STEP(R8, Y0, Y4, Y8)
	TILE_STEP(R9, Y1, Y5, Y9)
	TILE_STEP(R10, Y2, Y6, Y10)
	TILE_STEP(R11, Y3, Y7, Y11)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop
	STORE_TILE_ROW(0, Y0, Y1, Y2, Y3)
	STORE_TILE_ROW(16, Y4, Y5, Y6, Y7)
	STORE_TILE_ROW(32, Y8, Y9, Y10, Y11)
	VZEROUPPER
	RET

// func dotI8AVX2(a *int16, b *byte, count int) int32
TEXT ·dotI8AVX2(SB), NOSPLIT, $0-28
	MOVQ    a+0(FP), SI
	MOVQ    b+8(FP), DI
	MOVQ    count+16(FP), CX
	VPXOR   Y0, Y0, Y0
	VPXOR   Y1, Y1, Y1
	XORQ    AX, AX
	PCALIGN $32

loop:
	// The prefetch crosses the 4 KiB page boundaries at which the hardware's stops. It cannot fault.
	PREFETCHT0 4096(DI)(AX*1)
	DOT_I8_STEP(0, Y0)
	DOT_I8_STEP(16, Y1)
	DOT_I8_STEP(32, Y0)
	DOT_I8_STEP(48, Y1)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JLT        loop
	VPADDD     Y1, Y0, Y0
	FOLD(VPADDD, Y0, X0)
	VMOVD      X0, AX
	VZEROUPPER
	MOVL       AX, ret+24(FP)
	RET

// func squaredDistanceAVX2(a, b *float32, count int) float32
TEXT ·squaredDistanceAVX2(SB), NOSPLIT, $0-28
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ count+16(FP), CX
	REDUCE(DISTANCE_STEP)
	VZEROUPPER
	MOVSS X0, ret+24(FP)
	RET

// func measureAVX2(x *float32, count int) (magnitudeBits uint32, sumOfSquares float32)
TEXT ·measureAVX2(SB), NOSPLIT, $0-24
	MOVQ     x+0(FP), SI
	MOVQ     count+8(FP), CX
	VPCMPEQD Y7, Y7, Y7
	VPSRLD   $1, Y7, Y7      // magnitudeMask
	VPXOR    Y8, Y8, Y8
	VPXOR    Y9, Y9, Y9
	VPXOR    Y10, Y10, Y10
	VPXOR    Y11, Y11, Y11
	REDUCE(MEASURE_STEP)
	VPMAXUD  Y9, Y8, Y8
	VPMAXUD  Y11, Y10, Y10
	VPMAXUD  Y10, Y8, Y8
	FOLD(VPMAXUD, Y8, X8)
	VMOVD    X8, AX
	VZEROUPPER
	MOVL     AX, magnitudeBits+16(FP)
	MOVSS    X0, sumOfSquares+20(FP)
	RET

// func axpyAVX2(y, x *float32, count int, alpha float32)
TEXT ·axpyAVX2(SB), NOSPLIT, $0-28
	MOVQ         y+0(FP), DI
	MOVQ         x+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSS alpha+24(FP), Y7
	XORQ         AX, AX
	PCALIGN      $32

loop:
	VMOVUPS     (DI)(AX*4), Y0
	VFMADD231PS (SI)(AX*4), Y7, Y0
	VMOVUPS     Y0, (DI)(AX*4)
	NEXT

// func scaleAVX2(x *float32, count int, alpha float32)
TEXT ·scaleAVX2(SB), NOSPLIT, $0-20
	MOVQ         x+0(FP), DI
	MOVQ         count+8(FP), CX
	VBROADCASTSS alpha+16(FP), Y7
	XORQ         AX, AX
	PCALIGN      $32

loop:
	VMULPS  (DI)(AX*4), Y7, Y0
	VMOVUPS Y0, (DI)(AX*4)
	NEXT

// func encodeF16AVX2(destination *byte, source *float32, count int)
TEXT ·encodeF16AVX2(SB), NOSPLIT, $0-24
	MOVQ    destination+0(FP), DI
	MOVQ    source+8(FP), SI
	MOVQ    count+16(FP), CX
	XORQ    AX, AX
	PCALIGN $32

loop:
	VMOVUPS   (SI)(AX*4), Y0
	VCVTPS2PH $0, Y0, (DI)(AX*2) // Rounding mode 0 is nearest even.
	NEXT

// func decodeF16AVX2(destination *float32, source *byte, count int)
TEXT ·decodeF16AVX2(SB), NOSPLIT, $0-24
	MOVQ    destination+0(FP), DI
	MOVQ    source+8(FP), SI
	MOVQ    count+16(FP), CX
	XORQ    AX, AX
	PCALIGN $32

loop:
	VCVTPH2PS (SI)(AX*2), Y0
	VMOVUPS   Y0, (DI)(AX*4)
	NEXT

// func encodeBF16AVX2(destination *byte, source *float32, count int)
TEXT ·encodeBF16AVX2(SB), NOSPLIT, $0-24
	MOVQ     destination+0(FP), DI
	MOVQ     source+8(FP), SI
	MOVQ     count+16(FP), CX
	VPCMPEQD Y5, Y5, Y5
	VPSRLD   $31, Y5, Y6           // 1
	VPSRLD   $17, Y5, Y7           // 0x7fff
	XORQ     AX, AX
	PCALIGN  $32

loop:
	VMOVDQU      (SI)(AX*4), Y0
	VPSRLD       $16, Y0, Y1
	VPAND        Y6, Y1, Y1
	VPADDD       Y7, Y0, Y0
	VPADDD       Y1, Y0, Y0
	VPSRLD       $16, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VMOVDQU      X0, (DI)(AX*2)
	NEXT

// func decodeBF16AVX2(destination *float32, source *byte, count int)
TEXT ·decodeBF16AVX2(SB), NOSPLIT, $0-24
	MOVQ    destination+0(FP), DI
	MOVQ    source+8(FP), SI
	MOVQ    count+16(FP), CX
	XORQ    AX, AX
	PCALIGN $32

loop:
	VPMOVZXWD (SI)(AX*2), Y0
	VPSLLD    $16, Y0, Y0
	VMOVDQU   Y0, (DI)(AX*4)
	NEXT

// ROW runs STEP over one row. The last step starts at index BX, and may overlap the one before.
#define ROW(STEP) \
	XORQ    AX, AX \
	PCALIGN $32    \
loop:              \
	STEP(AX)       \
	ADDQ    $8, AX \
	CMPQ    AX, BX \
	JLT     loop   \
	STEP(BX)

#define NEXT_ROW \
	ADDQ $4, R8 \
	DECQ DX     \
	JNZ  row    \
	VZEROUPPER  \
	RET

#define MAGNITUDE_STEP(INDEX) \
	VPAND   (SI)(INDEX*4), Y7, Y1 \
	VPMAXUD Y1, Y0, Y0

// func findMaxMagnitudesAVX2(magnitudes, source *float32, rowLength, rowCount int)
TEXT ·findMaxMagnitudesAVX2(SB), NOSPLIT, $0-32
	MOVQ     magnitudes+0(FP), R8
	MOVQ     source+8(FP), SI
	MOVQ     rowLength+16(FP), CX
	MOVQ     rowCount+24(FP), DX
	LEAQ     -8(CX), BX
	VPCMPEQD Y7, Y7, Y7
	VPSRLD   $1, Y7, Y7           // magnitudeMask

row:
	VPXOR Y0, Y0, Y0
	ROW(MAGNITUDE_STEP)
	FOLD(VPMAXUD, Y0, X0)
	VMOVD X0, (R8)
	LEAQ  (SI)(CX*4), SI
	NEXT_ROW

// VCVTPS2DQ rounds as MXCSR says, which Go keeps at nearest even.
#define ENCODE_I8_STEP(INDEX) \
	VMULPS       (SI)(INDEX*4), Y7, Y0 \
	VCVTPS2DQ    Y0, Y0                \
	VEXTRACTI128 $1, Y0, X1            \
	VPACKSSDW    X1, X0, X0            \
	VPACKSSWB    X0, X0, X0            \
	VMOVQ        X0, (DI)(INDEX*1)

// func encodeI8AVX2(destination *byte, source *float32, rowLength int, scales *float32, rowCount int)
TEXT ·encodeI8AVX2(SB), NOSPLIT, $0-40
	MOVQ  destination+0(FP), DI
	MOVQ  source+8(FP), SI
	MOVQ  rowLength+16(FP), CX
	MOVQ  scales+24(FP), R8
	MOVQ  rowCount+32(FP), DX
	LEAQ  -8(CX), BX
	MOVSS $(1.0), X6

row:
	VDIVSS       (R8), X6, X7
	VBROADCASTSS X7, Y7
	ROW(ENCODE_I8_STEP)
	LEAQ         (SI)(CX*4), SI
	ADDQ         CX, DI
	NEXT_ROW

#define DECODE_I8_STEP(INDEX) \
	VPMOVSXBD (SI)(INDEX*1), Y0 \
	VCVTDQ2PS Y0, Y0            \
	VMULPS    Y7, Y0, Y0        \
	VMOVUPS   Y0, (DI)(INDEX*4)

// func decodeI8AVX2(destination *float32, source *byte, rowLength int, scales *float32, rowCount int)
TEXT ·decodeI8AVX2(SB), NOSPLIT, $0-40
	MOVQ destination+0(FP), DI
	MOVQ source+8(FP), SI
	MOVQ rowLength+16(FP), CX
	MOVQ scales+24(FP), R8
	MOVQ rowCount+32(FP), DX
	LEAQ -8(CX), BX

row:
	VBROADCASTSS (R8), Y7
	ROW(DECODE_I8_STEP)
	ADDQ         CX, SI
	LEAQ         (DI)(CX*4), DI
	NEXT_ROW

#define LOOK_UP(OFFSET, DESTINATION, ROW, ALPHA) \
	MOVBLZX OFFSET(SI), BX          \
	SHLL    $5, BX                  \
	VMULPS  (DX)(BX*1), ALPHA, ROW  \
	VMOVUPS ROW, DESTINATION

// LOOK_UP_GROUPS decodes four bytes at a time, and continues at single.
#define LOOK_UP_GROUPS(LABEL, ROW, ALPHA)  \
LABEL:                                     \
	CMPQ CX, $4                        \
	JLT  single                        \
	LOOK_UP(0, (DI), ROW, ALPHA)       \
	LOOK_UP(1, (DI)(R8*1), ROW, ALPHA) \
	LOOK_UP(2, (DI)(R8*2), ROW, ALPHA) \
	LOOK_UP(3, (DI)(R9*1), ROW, ALPHA) \
	LEAQ (DI)(R8*4), DI                \
	ADDQ $4, SI                        \
	SUBQ $4, CX                        \
	JMP  LABEL

// func lookUpDigitsAVX2(destination *float32, source *byte, byteCount int, table *[256][8]float32, stride int, alpha float32)
TEXT ·lookUpDigitsAVX2(SB), NOSPLIT, $0-44
	MOVQ         destination+0(FP), DI
	MOVQ         source+8(FP), SI
	MOVQ         byteCount+16(FP), CX
	MOVQ         table+24(FP), DX
	MOVQ         stride+32(FP), R8
	VBROADCASTSS alpha+40(FP), Y7
	SHLQ         $2, R8
	LEAQ         (R8)(R8*2), R9
	CMPQ         R8, $16
	JGT          wide

	// A narrow store crosses a cache line half as often.
	LOOK_UP_GROUPS(narrow, X0, X7)
	LOOK_UP_GROUPS(wide, Y0, Y7)

single:
	TESTQ CX, CX
	JZ    done
	LOOK_UP(0, (DI), Y0, Y7)
	ADDQ  R8, DI
	INCQ  SI
	DECQ  CX
	JMP   single

done:
	VZEROUPPER
	RET

// func addRowSquaresAVX2(sums, source *float32, rowLength, rowCount int)
TEXT ·addRowSquaresAVX2(SB), NOSPLIT, $0-32
	MOVQ sums+0(FP), R8
	MOVQ source+8(FP), SI
	MOVQ rowLength+16(FP), CX
	MOVQ rowCount+24(FP), DX
	MOVQ CX, BX
	ANDQ $-8, BX

row:
	VMOVSS (R8), X0
	XORQ   AX, AX

loop:
	VMOVUPS     (SI)(AX*4), Y1
	VFMADD231PS Y1, Y1, Y0
	ADDQ        $8, AX
	CMPQ        AX, BX
	JLT         loop
	FOLD(VADDPS, Y0, X0)

tail:
	CMPQ        AX, CX
	JGE         store
	VMOVSS      (SI)(AX*4), X1
	VFMADD231SS X1, X1, X0
	INCQ        AX
	JMP         tail

store:
	VMOVSS X0, (R8)
	LEAQ   (SI)(CX*4), SI
	NEXT_ROW

// func prefetchBytes(data []byte)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	ADDQ SI, CX
	ANDQ $-64, SI

loop:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JLT        loop
	RET

// The 8 lanes from index 16 - n on are a mask of the first n.
DATA laneMasks<>+0(SB)/8, $-1
DATA laneMasks<>+8(SB)/8, $-1
DATA laneMasks<>+16(SB)/8, $-1
DATA laneMasks<>+24(SB)/8, $-1
DATA laneMasks<>+32(SB)/8, $-1
DATA laneMasks<>+40(SB)/8, $-1
DATA laneMasks<>+48(SB)/8, $-1
DATA laneMasks<>+56(SB)/8, $-1
GLOBL laneMasks<>(SB), RODATA|NOPTR, $128

// LOCATE_MASK sets AX to the address of the mask of the first COUNT lanes.
#define LOCATE_MASK(COUNT) \
	LEAQ laneMasks<>+64(SB), AX \
	SHLQ $2, COUNT              \
	SUBQ COUNT, AX

#define PRODUCT_STEP(FACTOR, LOW, HIGH) \
	VBROADCASTSS FACTOR, Y10   \
	VFMADD231PS  Y8, Y10, LOW  \
	VFMADD231PS  Y9, Y10, HIGH

#define ADD_PRODUCT_ROW(LOW, HIGH) \
	VMASKMOVPS (DI), Y14, Y8     \
	VMASKMOVPS 32(DI), Y15, Y9   \
	VADDPS     Y8, LOW, LOW      \
	VADDPS     Y9, HIGH, HIGH    \
	VMASKMOVPS LOW, Y14, (DI)    \
	VMASKMOVPS HIGH, Y15, 32(DI) \
	ADDQ       R10, DI

// func addProductTileAVX2(sum, left, right *float32, rowStride, innerStride, columnCount, innerCount, tileColumnCount int)
TEXT ·addProductTileAVX2(SB), NOSPLIT, $0-64
	VZEROALL
	MOVQ    sum+0(FP), DI
	MOVQ    left+8(FP), SI
	MOVQ    right+16(FP), DX
	MOVQ    rowStride+24(FP), R8
	MOVQ    innerStride+32(FP), R9
	MOVQ    columnCount+40(FP), R10
	MOVQ    innerCount+48(FP), CX
	MOVQ    tileColumnCount+56(FP), BX
	LOCATE_MASK(BX)
	VMOVUPS (AX), Y14
	VMOVUPS 32(AX), Y15
	SHLQ    $2, R8
	SHLQ    $2, R9
	SHLQ    $2, R10
	LEAQ    (R8)(R8*2), R11

loop:
	VMASKMOVPS (DX), Y14, Y8
	VMASKMOVPS 32(DX), Y15, Y9
	PRODUCT_STEP((SI), Y0, Y1)
	PRODUCT_STEP((SI)(R8*1), Y2, Y3)
	PRODUCT_STEP((SI)(R8*2), Y4, Y5)
	PRODUCT_STEP((SI)(R11*1), Y6, Y7)
	ADDQ       R9, SI
	ADDQ       R10, DX
	DECQ       CX
	JNZ        loop
	ADD_PRODUCT_ROW(Y0, Y1)
	ADD_PRODUCT_ROW(Y2, Y3)
	ADD_PRODUCT_ROW(Y4, Y5)
	ADD_PRODUCT_ROW(Y6, Y7)
	VZEROUPPER
	RET

// func addBlocksAVX2(sum, squares, integers, scales *float32, indexes *int32, blockCount, blockLength, stride int, coefficient float32)
TEXT ·addBlocksAVX2(SB), NOSPLIT, $0-68
	MOVQ         sum+0(FP), R8
	MOVQ         squares+8(FP), R9
	MOVQ         integers+16(FP), SI
	MOVQ         scales+24(FP), R12
	MOVQ         indexes+32(FP), R11
	MOVQ         blockCount+40(FP), DX
	MOVQ         blockLength+48(FP), CX
	MOVQ         stride+56(FP), R10
	VBROADCASTSS coefficient+64(FP), Y7
	MOVQ         CX, BX
	ANDQ         $7, BX
	LOCATE_MASK(BX)
	VMOVUPS      (AX), Y5
	MOVQ         CX, BX
	ANDQ         $-8, BX

block:
	MOVL         (R11), DI
	IMULQ        CX, DI
	LEAQ         (R8)(DI*4), DI
	MOVL         (4*const_prefetchBlockCount)(R11), R13
	IMULQ        CX, R13
	LEAQ         (R8)(R13*4), R13
	VBROADCASTSS (R12), Y6
	VXORPS       Y0, Y0, Y0
	XORQ         AX, AX

loop:
	PREFETCHT0  (R13)(AX*4)
	VMULPS      (SI)(AX*4), Y6, Y2
	VFMADD231PS Y2, Y2, Y0
	VFMADD213PS (DI)(AX*4), Y7, Y2
	VMOVUPS     Y2, (DI)(AX*4)
	ADDQ        $8, AX
	CMPQ        AX, BX
	JLT         loop
	CMPQ        AX, CX
	JEQ         next
	VMASKMOVPS  (SI)(AX*4), Y5, Y2
	VMASKMOVPS  (DI)(AX*4), Y5, Y3
	VMULPS      Y2, Y6, Y2
	VFMADD231PS Y2, Y2, Y0
	VFMADD213PS Y3, Y7, Y2
	VMASKMOVPS  Y2, Y5, (DI)(AX*4)

next:
	FOLD(VADDPS, Y0, X0)
	VMOVSS X0, (R9)
	LEAQ   (SI)(R10*4), SI
	ADDQ   $4, R9
	ADDQ   $4, R11
	ADDQ   $4, R12
	DECQ   DX
	JNZ    block
	VZEROUPPER
	RET

// func findMaxMagnitudeAVX2(integers *int8, count int) int
TEXT ·findMaxMagnitudeAVX2(SB), NOSPLIT, $0-24
	MOVQ   integers+0(FP), SI
	MOVQ   count+8(FP), CX
	LEAQ   -16(SI)(CX*1), BX
	VPABSB (BX), X0

loop:
	VPABSB      (SI), X1
	VPMAXUB     X1, X0, X0
	ADDQ        $16, SI
	CMPQ        SI, BX
	JLT         loop
	VPMOVZXBD   X0, Y1
	VPSRLDQ     $8, X0, X0
	VPMOVZXBD   X0, Y0
	VPMAXUD     Y1, Y0, Y0
	FOLD(VPMAXUD, Y0, X0)
	VMOVD       X0, AX
	MOVQ        AX, ret+16(FP)
	VZEROUPPER
	RET

// func subtractIntegersAVX2(differences, a, b *int8, count, factor, baseFactor int) (maxMagnitude, excess int32)
TEXT ·subtractIntegersAVX2(SB), NOSPLIT, $0-56
	MOVQ         differences+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	MOVQ         count+24(FP), CX
	VMOVQ        factor+32(FP), X6
	VMOVQ        baseFactor+40(FP), X7
	VPBROADCASTW X6, Y6
	VPBROADCASTW X7, Y7
	VPXOR        Y0, Y0, Y0
	VPXOR        Y5, Y5, Y5
	XORQ         AX, AX

loop:
	VPMOVSXBW    (SI)(AX*1), Y1
	VPMOVSXBW    (DX)(AX*1), Y2
	VPMULLW      Y6, Y1, Y3
	VPMULLW      Y7, Y2, Y2
	VPSUBW       Y2, Y3, Y3
	VPMADDWD     Y1, Y1, Y1
	VPMADDWD     Y3, Y3, Y2
	VPSUBD       Y1, Y2, Y2
	VPADDD       Y2, Y5, Y5
	VPABSW       Y3, Y2
	VPMAXUW      Y2, Y0, Y0
	VEXTRACTI128 $1, Y3, X2
	VPACKSSWB    X2, X3, X3
	VMOVDQU      X3, (DI)(AX*1)
	ADDQ         $16, AX
	CMPQ         AX, CX
	JLT          loop
	VPSLLD       $16, Y0, Y1
	VPMAXUD      Y1, Y0, Y0
	VPSRLD       $16, Y0, Y0
	FOLD(VPMAXUD, Y0, X0)
	FOLD(VPADDD, Y5, X5)
	VMOVSS       X0, maxMagnitude+48(FP)
	VMOVSS       X5, excess+52(FP)
	VZEROUPPER
	RET

// func listMatchesAVX2(indexes *int32, data *byte, count int, table *[256][8]byte, value int) int
TEXT ·listMatchesAVX2(SB), NOSPLIT, $0-48
	MOVQ         indexes+0(FP), DI
	MOVQ         data+8(FP), SI
	MOVQ         count+16(FP), CX
	MOVQ         table+24(FP), DX
	VMOVQ        value+32(FP), X7
	VPBROADCASTB X7, X7
	MOVL         $8, AX
	VMOVQ        AX, X6
	VPBROADCASTD X6, Y6
	VPXOR        Y5, Y5, Y5
	XORQ         AX, AX
	XORQ         R8, R8
	PCALIGN      $32

loop:
	VMOVQ     (SI)(AX*1), X0
	VPCMPEQB  X7, X0, X0
	VPMOVMSKB X0, BX
	MOVBLZX   BX, BX
	VPMOVZXBD (DX)(BX*8), Y0
	VPADDD    Y5, Y0, Y0
	VMOVDQU   Y0, (DI)(R8*4)
	VPADDD    Y6, Y5, Y5
	POPCNTL   BX, BX
	ADDQ      BX, R8
	MOVQ      R8, ret+40(FP)
	NEXT
