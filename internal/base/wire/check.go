package wire

import "reflect"

// check examines a part of a request, given what is known of its caller.
type check[Caller any] func(reflect.Value, Caller) error

// checkOfParts combines the checks of a type's elements or fields. Nil stands for a check that nothing fails.
func checkOfParts[C any](t reflect.Type, ofType func(reflect.Type) check[C], ofField func(reflect.StructField) check[C]) check[C] {
	switch t.Kind() {
	case reflect.Pointer:
		if inner := ofType(t.Elem()); inner != nil {
			return func(v reflect.Value, caller C) error {
				if v.IsNil() {
					return nil
				}
				return inner(v.Elem(), caller)
			}
		}
	case reflect.Slice, reflect.Array:
		return checkOfElements(nil, ofType(t.Elem()))
	case reflect.Map:
		return checkOfElements(ofType(t.Key()), ofType(t.Elem()))
	case reflect.Struct:
		return checkOfFields(t, ofField)
	default:
	}
	return nil
}

func checkOfElements[C any](ofKey, ofElement check[C]) check[C] {
	if ofKey == nil && ofElement == nil {
		return nil
	}
	return func(v reflect.Value, caller C) (err error) {
		for key, element := range v.Seq2() {
			if ofKey != nil {
				err = ofKey(key, caller)
			}
			if ofElement != nil && err == nil {
				err = ofElement(element, caller)
			}
			if err != nil {
				break
			}
		}
		return err
	}
}

func checkOfFields[C any](t reflect.Type, ofField func(reflect.StructField) check[C]) check[C] {
	var fields []int
	var checks []check[C]
	for i := range t.NumField() {
		if inner := ofField(t.Field(i)); inner != nil {
			fields, checks = append(fields, i), append(checks, inner)
		}
	}
	if checks == nil {
		return nil
	}
	return func(v reflect.Value, caller C) error {
		for i, inner := range checks {
			if err := inner(v.Field(fields[i]), caller); err != nil {
				return err
			}
		}
		return nil
	}
}
