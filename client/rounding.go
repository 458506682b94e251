package client

import (
	"reflect"

	"github.com/jackc/pgx/v5/pgtype"
)

// mayRound says whether an argument can lose digits, leading zeros, a time of day or a zone by being sent as its parameter's type. That is harmless
// only while the column has that type too, and no error tells when a migration has widened it.
func mayRound(types []uint32, args []any) bool {
	for i, arg := range args[:min(len(args), len(types))] {
		switch types[i] {
		case pgtype.Float4OID, pgtype.Float4ArrayOID, pgtype.DateOID, pgtype.DateArrayOID,
			pgtype.TimeOID, pgtype.TimeArrayOID, pgtype.TimestampOID, pgtype.TimestampArrayOID:
			return true
		case pgtype.Float8OID, pgtype.Float8ArrayOID:
			if !holdsFloats(arg) {
				return true
			}
		case pgtype.Int2OID, pgtype.Int2ArrayOID, pgtype.Int4OID, pgtype.Int4ArrayOID, pgtype.Int8OID, pgtype.Int8ArrayOID:
			if holdsFloats(arg) || kindOf(arg) == reflect.String {
				return true
			}
		case pgtype.NumericOID, pgtype.NumericArrayOID:
			if kindOf(arg) == reflect.String {
				return true
			}
		}
	}
	return false
}

func holdsFloats(arg any) bool {
	kind := kindOf(arg)
	return kind == reflect.Float32 || kind == reflect.Float64
}

// kindOf looks through pointers and slices.
func kindOf(arg any) reflect.Kind {
	for t := reflect.TypeOf(arg); t != nil; t = t.Elem() {
		if kind := t.Kind(); kind != reflect.Pointer && kind != reflect.Slice {
			return kind
		}
	}
	return reflect.Invalid
}
