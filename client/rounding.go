package client

import (
	"database/sql"
	"database/sql/driver"
	"reflect"
	"regexp"

	"github.com/jackc/pgx/v5/pgtype"
)

// firstOwnType is the lowest OID of a type that is not built in. It may be a domain over any other.
const firstOwnType = 16384

var printedUUID = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

// mayRound says whether an argument can lose digits, its spelling, a time of day or a zone by being sent as its parameter's type. That is harmless
// only while the column has that type too, and no error tells when a migration has widened it.
func mayRound(types []uint32, args []any) bool {
	for i, arg := range args[:min(len(args), len(types))] {
		kind := kindOf(arg)
		isFloat := kind == reflect.Float32 || kind == reflect.Float64
		switch types[i] {
		case pgtype.TextOID, pgtype.TextArrayOID, pgtype.VarcharOID, pgtype.VarcharArrayOID, pgtype.JSONOID:
			continue // these keep a string as it is
		case pgtype.UUIDOID:
			if text, ok := arg.(string); ok && printedUUID.MatchString(text) {
				continue
			}
		case pgtype.Float4OID, pgtype.Float4ArrayOID, pgtype.DateOID, pgtype.DateArrayOID,
			pgtype.TimeOID, pgtype.TimeArrayOID, pgtype.TimestampOID, pgtype.TimestampArrayOID:
			return true
		case pgtype.Float8OID, pgtype.Float8ArrayOID:
			if !isFloat {
				return true
			}
		case pgtype.Int2OID, pgtype.Int2ArrayOID, pgtype.Int4OID, pgtype.Int4ArrayOID, pgtype.Int8OID, pgtype.Int8ArrayOID:
			if isFloat {
				return true
			}
		case pgtype.JSONBOID:
			if kind == reflect.Uint8 { // JSON's text, as bytes
				return true
			}
		}
		if kind == reflect.String || types[i] >= firstOwnType {
			return true
		}
	}
	return false
}

// kindOf looks through pointers, slices, and the types such as sql.NullString and pgtype.Text that pair a value with Valid.
// What a type does not show may be a string: the result of an application's Value method, or an element of a []any.
func kindOf(arg any) reflect.Kind {
	for t := reflect.TypeOf(arg); t != nil; {
		switch kind := t.Kind(); {
		case kind == reflect.Interface || hasOwnValue(t):
			return reflect.String
		case kind == reflect.Pointer || kind == reflect.Slice:
			t = t.Elem()
		case kind == reflect.Struct && t.NumField() == 2 && t.Field(1).Name == "Valid":
			if t.PkgPath() != sqlPackage {
				return t.Field(0).Type.Kind()
			}
			t = t.Field(0).Type // sql.Null takes any type
		default:
			return kind
		}
	}
	return reflect.Invalid
}

var sqlPackage, pgtypePackage = reflect.TypeFor[sql.NullString]().PkgPath(), reflect.TypeFor[pgtype.Text]().PkgPath()

// hasOwnValue is false for a pointer, which is judged by what it points to.
func hasOwnValue(t reflect.Type) bool {
	if t.PkgPath() == sqlPackage || t.PkgPath() == pgtypePackage {
		return false
	}
	switch reflect.Zero(reflect.PointerTo(t)).Interface().(type) {
	case driver.Valuer, pgtype.TextValuer, pgtype.Float64Valuer, pgtype.NumericValuer:
		return true
	}
	return false
}
