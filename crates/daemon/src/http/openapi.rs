//! The OpenAPI description, generated from the routes and the API's types.

use serde_json::Value;
use tagflow_api::KEY_HEADER;
use utoipa::OpenApi;
use utoipa::openapi::path::Parameter;
use utoipa::openapi::security::{ApiKey, ApiKeyValue, Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, ObjectBuilder, Ref, RefOr, ResponseBuilder, Type};

const VERSION_7_UUID: &str =
    "^[0-9a-f]{8}-[0-9a-f]{4}-[78][0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$";

#[derive(OpenApi)]
#[openapi(
    info(title = "Tagflow", description = "Every call is safe to repeat, at any host."),
    components(schemas(tagflow_api::Problem)),
    // On the Unix socket, a caller's user can stand in for a token.
    security((), ("token" = []), ("key" = []), ("token" = [], "key" = []))
)]
struct Frame;

/// The description as it is served.
pub fn document() -> Value {
    let mut document = serde_json::to_value(description()).expect("a description is plain JSON");
    widen_integers(&mut document);
    document
}

/// Generators of clients know two formats of integer, both signed, and take any other for 32 bits.
fn widen_integers(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(widen_integers),
        Value::Object(fields) => {
            if let Some(Value::String(format)) = fields.get_mut("format") {
                match format.as_str() {
                    "u-int32" | "u-int64" => *format = "int64".into(),
                    "int8" | "int16" | "u-int8" | "u-int16" => *format = "int32".into(),
                    _ => {}
                }
            }
            fields.values_mut().for_each(widen_integers);
        }
        _ => {}
    }
}

pub fn description() -> openapi::OpenApi {
    let mut api = Frame::openapi().merge_from(super::routes().into_openapi());
    let refusal = ResponseBuilder::new()
        .description("A refusal")
        .content(
            "application/json",
            Content::new(Some(Ref::from_schema_name("Problem"))),
        )
        .build();
    for path in api.paths.paths.values_mut() {
        let operations = [
            &mut path.get,
            &mut path.put,
            &mut path.post,
            &mut path.delete,
        ];
        for operation in operations.into_iter().flatten() {
            operation.tags = None;
            operation
                .parameters
                .iter_mut()
                .flatten()
                .for_each(describe_id);
            let responses = &mut operation.responses.responses;
            responses.extend(["4XX", "503"].map(|status| (status.into(), refusal.clone().into())));
        }
    }
    let components = api.components.get_or_insert_default();
    components.add_security_scheme(
        "token",
        SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)),
    );
    let key = ApiKey::Header(ApiKeyValue::with_description(
        KEY_HEADER,
        "An application's secret",
    ));
    components.add_security_scheme("key", SecurityScheme::ApiKey(key));
    api
}

fn describe_id(parameter: &mut RefOr<Parameter>) {
    if let RefOr::T(parameter) = parameter
        && parameter.name == "id"
    {
        let text = ObjectBuilder::new().schema_type(Type::String);
        parameter.schema = Some(text.pattern(Some(VERSION_7_UUID)).into());
        parameter.description =
            Some("A version 7 UUID, from POST /v1/ids or made by the client".into());
    }
}

#[cfg(test)]
#[test]
fn every_format_is_one_that_generators_know() {
    let text = document().to_string();
    for rest in text.split(r#""format":""#).skip(1) {
        let format = rest.split('"').next().unwrap();
        assert!(
            ["int32", "int64", "double", "uuid", "binary"].contains(&format),
            "{format}"
        );
    }
}
