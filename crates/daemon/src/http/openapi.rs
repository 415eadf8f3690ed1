//! The OpenAPI description, generated from the routes and the API's types.

use tagflow_api::KEY_HEADER;
use utoipa::OpenApi;
use utoipa::openapi::security::{ApiKey, ApiKeyValue, Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};

#[derive(OpenApi)]
#[openapi(
    info(title = "Tagflow", description = "Every call is safe to repeat, at any host."),
    components(schemas(tagflow_api::Problem)),
    // On the Unix socket, a caller's user can stand in for a token.
    security((), ("token" = []), ("key" = []), ("token" = [], "key" = []))
)]
struct Frame;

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
